package dev.orderpipe.cli.site;

import dev.orderpipe.protocol.site.Timeline;
import dev.orderpipe.protocol.slot.SiteMessage.Status;
import dev.orderpipe.supervisor.operator.SiteProcedures;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code promote} command. */
@Command(
    name = "promote",
    description = {
      "Make the standby site DIR the primary, without the old primary.",
      "New orders and withdrawals are then blocked until 'reconcile'."
    })
public final class PromoteCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private SiteOptions standby;

  @Option(
      names = "--accept-data-loss",
      description = "Confirm that the decisions that have not reached this site are lost.")
  private boolean acceptDataLoss;

  @Override
  public Integer call() throws IOException {
    if (!acceptDataLoss) {
      throw CommandException.forBadInput(
          "the standby may lack the primary's last decisions; confirm that with --accept-data-loss,"
              + " or use 'orderpipe switchover' if the primary runs");
    }
    SiteProcedures site = standby.openSite();
    List<Status> statuses = site.promote();
    PrintWriter output = spec.commandLine().getOut();
    for (int partition = 0; partition < statuses.size(); partition++) {
      Timeline timeline = statuses.get(partition).map().timeline();
      output.printf(
          "Partition %d: timeline %s continues after sequence number %d of %s.%n",
          partition,
          timeline,
          timeline.forkSequence(),
          Instant.EPOCH.plus(timeline.forkTimestampMicros(), ChronoUnit.MICROS));
    }
    Path path = site.cluster().directory().path();
    output.println(path + " is the primary.");
    if (statuses.stream().anyMatch(status -> status.map().admission().blocksOrders())) {
      output.println(
          "Later decisions of the old primary are lost. New orders and withdrawals are blocked"
              + " until: orderpipe reconcile "
              + path);
    }
    return 0;
  }
}
