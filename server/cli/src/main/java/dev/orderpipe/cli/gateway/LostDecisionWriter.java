package dev.orderpipe.cli.gateway;

import dev.orderpipe.client.DataLoss;
import dev.orderpipe.client.LostDecision;
import dev.orderpipe.io.system.disk.Directories;
import dev.orderpipe.protocol.site.Timeline;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a gateway's lost decisions to a request file in {@code directory}; see
 * docs/operating/standby.md.
 */
record LostDecisionWriter(Path directory, int gatewayId) implements Consumer<DataLoss> {
  private static final Logger LOG = LoggerFactory.getLogger(LostDecisionWriter.class);

  @Override
  public void accept(DataLoss loss) {
    Path file =
        directory.resolve(
            "lost-decisions-%s-partition-%d-gateway-%d%s.csv"
                .formatted(
                    Timeline.formatId(loss.timelineId()),
                    loss.partition(),
                    gatewayId,
                    loss.isComplete() ? "" : "-incomplete"));
    try {
      Directories.createDurably(directory);
      writeRows(loss, file);
      Directories.syncPath(file);
      Directories.syncPath(directory);
      LOG.warn("The lost decisions are in {}", file);
    } catch (IOException e) {
      LOG.error("Cannot write {}: {}", file, e.toString());
      loss.decisions().forEach(decision -> LOG.warn("Lost decision: {}", decision));
    }
  }

  /** {@code time_us} makes a replay of several gateways' rows keep the order of the decisions. */
  private void writeRows(DataLoss loss, Path file) throws IOException {
    try (CSVPrinter csv =
        CSVFormat.RFC4180
            .builder()
            .setRecordSeparator('\n')
            .get()
            .print(file, StandardCharsets.UTF_8)) {
      csv.printRecord(
          Stream.concat(LostDecision.FIELD_NAMES.stream(), Stream.of("gateway", "time_us")));
      for (LostDecision decision : loss.decisions()) {
        csv.printRecord(
            Stream.concat(
                decision.listFields().stream(),
                Stream.of(gatewayId, decision.getSequence() - loss.forkSequence())));
      }
    }
  }
}
