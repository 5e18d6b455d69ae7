package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Audits the log segments that 4346c72 has archived. */
class ArchivedLogTest {
  @TempDir private Path directory;
  private ClusterFixture fixture;
  private Path data;
  private Path archive;

  @BeforeEach
  void unpackCluster() throws Exception {
    Path cluster = unpackSample("4346c72-warm-up");
    fixture = new ClusterFixture(directory, new ClusterDirectory(cluster));
    data = cluster.resolve("data/sequencer-1");
    archive = Files.createDirectories(cluster.resolve("archive/sequencer-1"));
  }

  @Test
  void exportsSegmentsThatLeadToTheSequencersLog() throws Exception {
    String expected = fixture.runCommand("audit", "--to=57744").assertExitCode(0).output();
    Path segment = FileTrees.listFiles(data, "*.segment").getFirst();
    Files.copy(segment, archive.resolve(segment.getFileName()));

    assertThat(fixture.runCommand("audit", "--to=57744").assertExitCode(0).output())
        .isEqualTo(expected);
  }

  @Test
  void omitsSegmentsOfAnotherHistory() throws Exception {
    Files.delete(FileTrees.listFiles(data, "*.segment").getFirst());
    archiveSegments(unpackSample("4346c72").resolve("data/sequencer-1"));

    CommandProcess.Result result = fixture.runCommand("audit", "--to=4000").assertExitCode(1);
    assertThat(result.output()).hasLineCount(1);
    assertThat(result.errorOutput()).contains("omitted the archived log");

    result = fixture.runCommand("audit", "--to=4000", "--include-unproved").assertExitCode(1);
    assertThat(result.output()).contains(",deposit,");
    assertThat(result.errorOutput()).contains("1 to 4000 may be of a lost history");
  }

  @Test
  void failsIfTheRecordHasAnotherHistoryThanTheLog() throws Exception {
    String name = "audit-000000000000001.record";
    Files.move(
        unpackSample("5851d0f4-first-rules").resolve("data/sequencer-1").resolve(name),
        data.resolve(name));

    assertThat(fixture.runCommand("audit", "--to=1").assertExitCode(1).errorOutput())
        .contains("different histories");
  }

  private void archiveSegments(Path source) throws IOException {
    for (Path segment : FileTrees.listFiles(source, "*.segment")) {
      Files.move(segment, archive.resolve(segment.getFileName()));
    }
  }

  private Path unpackSample(String name) throws Exception {
    Path sample = Path.of(getClass().getResource("/releases/" + name + ".tar.gz").toURI());
    Path target = Files.createDirectory(directory.resolve(name));
    ProcessBuilder tar = new ProcessBuilder("tar", "-xzf", sample.toString());
    assertThat(tar.directory(target.toFile()).start().waitFor()).isZero();
    return target.resolve("cluster");
  }
}
