package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.Request;
import dev.orderpipe.feed.format.AuditBlocks;
import dev.orderpipe.node.status.ClusterStatus;
import dev.orderpipe.node.status.NodeReport;
import dev.orderpipe.node.status.ServiceState;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.supervisor.support.FileTrees;
import dev.orderpipe.supervisor.support.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The audit record and the feed, with a log that is trimmed as early as possible. */
class AuditLogTest {
  private static final String FIRST_FILE = formatFileName(1);
  private static final List<String> SEQUENCERS =
      List.of("sequencer-1", "sequencer-2", "sequencer-3");

  /** A sequencer serves up to this many bytes of its newest rows from memory. */
  private static final long ENTRY_RING_BYTES = 8 << 20;

  private ClusterFixture fixture;
  private Path clusterPath;

  @BeforeEach
  void initializeCluster(@TempDir Path directory) throws Exception {
    fixture = new ClusterFixture(directory);
    fixture.initializeCluster("--test", "--accounts=100");
    clusterPath = fixture.openCluster().directory().path();
    fixture.setLimit("log_retention_mib", 0);
    fixture.setLimit("checkpoint_interval_requests", 10_000);
  }

  @AfterEach
  void stopProcesses() throws IOException {
    fixture.stopProcesses();
  }

  @Test
  void keepsTheDayAfterTheLogIsTrimmedAndBackfillsALostDisk() throws Exception {
    runCommand("up --no-restart --warm-up 0", 0);
    runCommand("submit deposit --account 7 --amount 1 --id FIRST", 0);
    runLoadWhileExists("data/sequencer-1/log-000000000001.segment");

    assertThat(runCommand("audit --account 7 --id FIRST", 0).output()).contains(",7,FIRST,");
    assertThat(runCommand("follow --from 1 --to 50000", 0).output())
        .contains("FIRST")
        .isEqualTo(runCommand("audit --to 50000 --format jsonl", 0).output());

    fixture.killNodes(List.of(fixture.openCluster().selectNode("sequencer-2")));
    FileTrees.deleteTree(clusterPath.resolve("data/sequencer-2"));
    runCommand("up --no-restart --warm-up 0", 0);
    NodeConfig backfilled = fixture.openCluster().selectNode("sequencer-2");
    assertThat(
            Polling.waitUntil(
                CommandProcess.TIMEOUT, () -> getMetric(backfilled, "audit_complete") == 1))
        .isTrue();

    assertThat(getMetric(backfilled, "audit_max_bytes"))
        .isEqualTo(Files.getFileStore(clusterPath).getTotalSpace() / 2 / NodeId.GROUP_SIZE);

    Path export = Files.createFile(clusterPath.resolve("export.csv"));
    Files.setPosixFilePermissions(export, PosixFilePermissions.fromString("rw-r--r--"));
    fixture
        .runCommand("audit", "--sequencer=sequencer-2", "--id=FIRST", "--output=" + export)
        .assertExitCode(0);
    assertThat(export).content().contains(",7,FIRST,");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(export)))
        .isEqualTo("rw-------");
  }

  @Test
  void failsForDiscardedRecordsUnlessTheArchiveHasThem() throws Exception {
    fixture.setLimit("audit_record_mib", 64);
    Files.createDirectory(clusterPath.resolve("archive"));
    runCommand("up --no-restart --warm-up 0", 0);
    runCommand("submit deposit --account 7 --amount 1 --id FIRST", 0);
    for (String sequencer : SEQUENCERS) {
      runLoadUntil(
          "the record of " + sequencer + " exceeds ENTRY_RING_BYTES",
          () -> sumRecordBytes(sequencer) > ENTRY_RING_BYTES);
    }
    fixture.advanceDate();
    assertLoadPasses(startLoad());
    long firstRequiredSequence = fixture.advanceDate().tradingDaySequence() + 1;
    for (String sequencer : SEQUENCERS) {
      runLoadWhileExists("data/" + sequencer + "/" + FIRST_FILE);
      runLoadUntil(
          "day 3 spans two files of " + sequencer,
          () ->
              !findRecordFile(sequencer, firstRequiredSequence)
                  .equals(Collections.max(listRecordFiles(sequencer))));
    }
    assertThat(runCommand("follow --from 1", 1).errorOutput()).contains("no longer retained");
    int lastDate = fixture.advanceDate().tradingDay();
    runCommand("submit deposit --account 7 --amount 1 --id LAST", 0);
    runCommand("down", 0);
    List<Path> dataFiles = FileTrees.listTree(clusterPath.resolve("data"));

    assertThat(runCommand("audit --account 7", 0).output())
        .containsSubsequence(",FIRST,", ",LAST,");
    assertThat(FileTrees.listTree(clusterPath.resolve("data"))).isEqualTo(dataFiles);

    // The default range requires only days 3 and 4.
    Path movedArchive =
        Files.move(clusterPath.resolve("archive"), clusterPath.resolve("moved-archive"));
    assertThat(runCommand("audit --id LAST", 0).output()).contains(",LAST,");
    assertThat(runCommand("audit --trading-day " + lastDate, 0).output())
        .hasLineCount(2)
        .contains(",LAST,");
    Files.move(movedArchive, clusterPath.resolve("archive"));

    for (Path file : dataFiles) {
      if (file.toString().endsWith(".segment")) {
        Files.delete(file);
      }
    }
    assertThat(runCommand("audit --id FIRST --to " + firstRequiredSequence, 0).output())
        .contains(",FIRST,");
    CommandProcess.Result unproved = runCommand("audit --account 7", 1);
    assertThat(unproved.output()).containsSubsequence(",FIRST,", ",LAST,");
    assertThat(unproved.errorOutput()).contains("may be missing").doesNotContain("lacks");
    FileTrees.deleteTree(clusterPath.resolve("archive"));
    assertThat(runCommand("audit --from 1 --id FIRST", 1).errorOutput())
        .contains("lacks sequence numbers 1 to");
    for (String sequencer : SEQUENCERS) {
      Files.delete(findRecordFile(sequencer, firstRequiredSequence));
    }
    assertThat(runCommand("audit", 1).errorOutput()).contains("lacks sequence numbers");
  }

  @Test
  void reportsThePeriodAndMissingCopiesAndRepairsSilentDamage() throws Exception {
    runCommand("up --no-restart --warm-up 0", 0);
    runCommand("submit deposit --account 7 --amount 1 --id FIRST", 0);
    runCommand("submit deposit --account 7 --amount 1 --id LAST", 0);
    Matcher start =
        Pattern.compile(", from (\\S+) to ").matcher(runCommand("audit", 0).errorOutput());
    assertThat(start.find()).isTrue();
    String expectedStart = Instant.parse(start.group(1)).truncatedTo(ChronoUnit.SECONDS).toString();
    fixture.awaitStatus(status -> !hasWarning(status, "audit"));
    assertThat(runCommand("status", 0).output())
        .contains("covers the period since " + expectedStart);
    assertThat(fixture.readJson("status", "--json").findValuesAsText("audit_start"))
        .containsExactly(expectedStart);

    NodeConfig damaged = fixture.openCluster().selectNode("sequencer-2");
    fixture.killNodes(List.of(damaged));
    fixture.awaitStatus(status -> hasWarning(status, "complete on only 2 of 3 sequencers"));
    Path file = clusterPath.resolve("data/sequencer-2/" + FIRST_FILE);
    runCommand(
        "up --no-restart --warm-up 0", 0); // Adds the footer, which hides damage from a start.
    fixture.awaitStatus(status -> !hasWarning(status, "audit"));
    fixture.killNodes(List.of(damaged));
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - AuditBlocks.HEADER_BYTES - 1] ^= 1;
    Files.write(file, bytes);
    runCommand("up --no-restart --warm-up 0", 0);

    assertThat(Polling.waitUntil(CommandProcess.TIMEOUT, () -> Files.size(file) < bytes.length))
        .isTrue();
    CommandProcess.Result repaired = runCommand("audit --sequencer sequencer-2", 0);
    assertThat(repaired.output()).containsSubsequence(",FIRST,", ",LAST,");
    assertThat(repaired.errorOutput()).doesNotContain("cannot read");
  }

  @Test
  void refusesOrdersAtTheLimitUntilTheArchiveHasTheEarlierDays() throws Exception {
    fixture.setLimit("audit_record_mib", 1);
    Path archive = clusterPath.resolve("unmounted/archive");
    Files.createSymbolicLink(clusterPath.resolve("archive"), archive);
    runCommand("up --no-restart --warm-up 0", 0);
    runCommand("submit deposit --account 7 --amount 1 --id FIRST", 0);
    runLoadUntil("the cluster refuses orders", this::isRefusingOrders);

    assertThat(runCommand("submit deposit --account 7 --amount 1 --id REFUSED", 1).output())
        .contains("low_disk");
    runCommand("submit cancel --account 7 --id CANCEL --order-id NONE", 0);
    fixture.advanceDate();
    fixture.advanceDate();
    fixture.awaitStatus(status -> hasWarning(status, "cannot archive its audit files"));
    assertThat(runCommand("status", 1).output()).contains("the audit record is full");
    assertThat(exportNamedRows()).containsSubsequence(",FIRST,", ",CANCEL,");

    Files.createDirectories(archive);
    fixture.awaitStatus(ClusterStatus::isAvailable);
    runCommand("submit deposit --account 7 --amount 1 --id LAST", 0);
    assertThat(exportNamedRows()).containsSubsequence(",FIRST,", ",CANCEL,", ",LAST,");
    for (String sequencer : SEQUENCERS) {
      assertThat(
              Polling.waitUntil(CommandProcess.TIMEOUT, () -> sumRecordBytes(sequencer) <= 1 << 20))
          .as("the record of %s is within audit_record_mib", sequencer)
          .isTrue();
    }
  }

  /** Omits the load's rows, because {@code containsSubsequence} takes quadratic time. */
  private String exportNamedRows() throws Exception {
    return runCommand("audit --from 1 --account 7", 0)
        .output()
        .lines()
        .filter(
            row -> row.contains(",FIRST,") || row.contains(",CANCEL,") || row.contains(",LAST,"))
        .collect(Collectors.joining("\n"));
  }

  @Test
  void succeedsOnlyIfTheExportIsProvedComplete() throws Exception {
    runCommand("up --no-restart --warm-up 0", 0);
    runCommand("submit deposit --account 7 --amount 1 --id FIRST", 0);
    runCommand("audit --sequencer sequencer-3", 0);
    int date = fixture.awaitDate().tradingDay();
    fixture.killNodes(List.of(fixture.openCluster().selectNode("sequencer-3")));
    runCommand("submit deposit --account 7 --amount 1 --id SECOND", 0);

    for (String range : List.of("", " --trading-day " + date)) {
      CommandProcess.Result stale = runCommand("audit --sequencer sequencer-3" + range, 1);
      assertThat(stale.output()).contains(",FIRST,");
      assertThat(stale.errorOutput()).contains("lacks sequence numbers");
    }

    long lastSequence;
    try (GatewayClient client = GatewayClient.connect(clusterPath, 1)) {
      lastSequence = client.submit(new Request().setDeposit(7, "LAST", 1)).join().getSequence();
      fixture.killNodes(
          fixture.openCluster().config().getNodes().stream()
              .filter(node -> !node.name().equals("sequencer-3"))
              .toList());
    }
    for (Path file : FileTrees.listTree(clusterPath.resolve("data"))) {
      if (file.toString().endsWith(".record")) {
        Files.delete(file);
      } else if (file.toString().contains("sequencer-3")) {
        Files.setLastModifiedTime(file, FileTime.from(Instant.now()));
      }
    }
    // A checkpoint may have followed the last deposit, and have recorded its commit.
    CommandProcess.Result crashed = fixture.runCommand("audit");
    assertThat(crashed.output()).contains(",SECOND,");
    if (!crashed.output().contains(",LAST,")) {
      assertThat(crashed.assertExitCode(1).errorOutput()).contains(" to " + lastSequence + ")");
    }

    FileTrees.deleteTree(clusterPath.resolve("data/sequencer-1"));
    FileTrees.deleteTree(clusterPath.resolve("data/sequencer-2"));
    assertThat(runCommand("audit", 1).errorOutput()).contains("may be missing");
    runCommand("audit --to 1", 0);
  }

  @Test
  void followWaitsForTheClusterToStart() throws Exception {
    CommandProcess follow = fixture.startCommand("follow", "--to=1");
    assertThat(Polling.waitUntil(CommandProcess.TIMEOUT, () -> !follow.readErrorOutput().isEmpty()))
        .isTrue();

    runCommand("up --no-restart --warm-up 0", 0);

    assertThat(follow.awaitResult().assertExitCode(0).errorOutput()).contains("waiting");
  }

  private boolean isRefusingOrders() throws IOException {
    ServiceState state =
        Polling.waitForValue(
                CommandProcess.TIMEOUT,
                () -> fixture.openCluster().queryStatus().getState(),
                ServiceState::isDeciding)
            .orElseThrow();
    return state == ServiceState.LOW_DISK;
  }

  private static boolean hasWarning(ClusterStatus status, String text) {
    return status.listWarnings().stream().anyMatch(warning -> warning.contains(text));
  }

  private long getMetric(NodeConfig node, String name) throws IOException {
    NodeReport report =
        fixture.openCluster().queryStatus(List.of(node), true).getSummary(node).report();
    return report == null ? 0 : report.getMetric(name);
  }

  private static String formatFileName(long firstSequence) {
    return "audit-%015d.record".formatted(firstSequence);
  }

  private Path findRecordFile(String sequencer, long sequence) throws IOException {
    return listRecordFiles(sequencer).stream()
        .filter(file -> file.compareTo(file.resolveSibling(formatFileName(sequence))) <= 0)
        .max(Path::compareTo)
        .orElseThrow();
  }

  private long sumRecordBytes(String sequencer) throws IOException {
    return listRecordFiles(sequencer).stream().mapToLong(file -> file.toFile().length()).sum();
  }

  private List<Path> listRecordFiles(String sequencer) throws IOException {
    return FileTrees.listFiles(clusterPath.resolve("data/" + sequencer), "audit-*");
  }

  private void runLoadWhileExists(String file) throws Exception {
    runLoadUntil(file + " is deleted", () -> !Files.exists(clusterPath.resolve(file)));
  }

  private void runLoadUntil(String description, Polling.Condition condition) throws Exception {
    for (int runCount = 0; !condition.isMet(); runCount++) {
      assertThat(runCount).as("bench runs until %s", description).isLessThan(20);
      assertLoadPasses(startLoad());
    }
  }

  private CommandProcess startLoad() throws IOException {
    return fixture.startCommand(
        "bench", "--rate=40000", "--seconds=4", "--warmup=0", "--traffic=long-ids");
  }

  private static void assertLoadPasses(CommandProcess load) throws Exception {
    assertThat(load.awaitResult().assertExitCode(0).output()).contains("verdict=pass");
  }

  private CommandProcess.Result runCommand(String commandLine, int expectedExitCode)
      throws Exception {
    String[] words = commandLine.split(" ", -1);
    return fixture
        .runCommand(words[0], Arrays.copyOfRange(words, 1, words.length))
        .assertExitCode(expectedExitCode);
  }
}
