package dev.orderpipe.cli.site;

import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.protocol.site.Timeline;
import dev.orderpipe.protocol.slot.SiteMessage.Status;
import dev.orderpipe.supervisor.Cluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code switchover} command. */
@Command(
    name = "switchover",
    description = {
      "Make the standby site the primary, without losing a decision.",
      "DIR becomes its standby. Gateways and subscribers follow."
    })
public final class SwitchoverCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private SiteOptions primary;

  @Parameters(index = "1", paramLabel = "TARGET", description = "The standby's cluster directory.")
  private Path target;

  @Override
  public Integer call() throws IOException {
    List<Status> statuses =
        primary.openSite().switchOver(Cluster.open(new ClusterDirectory(target)));
    PrintWriter output = spec.commandLine().getOut();
    for (int partition = 0; partition < statuses.size(); partition++) {
      Timeline timeline = statuses.get(partition).map().timeline();
      output.printf(
          "Partition %d: timeline %s continues after sequence number %d.%n",
          partition, timeline, timeline.forkSequence());
    }
    output.println(target + " is the primary.");
    return 0;
  }
}
