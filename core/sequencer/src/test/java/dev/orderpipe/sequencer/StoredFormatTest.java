package dev.orderpipe.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;

/** The sample holds three members' trimmed logs. Never regenerate it: add one per new format. */
class StoredFormatTest {
  private static final long LAST_SEQUENCE = 36;
  private static final long LAST_DIGEST = 3713331054819052032L;

  @Test
  void opensDataDirectoriesOfFormat1() throws IOException {
    TestCluster cluster = new TestCluster();
    NodeId.getGroup(Role.SEQUENCER).forEach(id -> cluster.getMember(id).process().crash());
    // Datagrams about the discarded log must not reach the members that hold the sample.
    cluster.simulation.runFor(Duration.ofSeconds(1));
    for (NodeId id : NodeId.getGroup(Role.SEQUENCER)) {
      TestCluster.Member member = cluster.getMember(id);
      member.proof().erase();
      member.data().erase();
      extractSample(id + "/", member.data());
      cluster.restartMember(id);
    }

    // The stages restart too, and take the checkpoint that the sample's release needs at an
    // upgrade.
    for (FakeChain chain : cluster.chains) {
      chain.epoch = 0;
      chain.reportingCheckpoints = true;
    }
    SequencerService service = cluster.getMember(NodeId.of(Role.SEQUENCER, 0)).service();
    cluster.waitUntil(() -> service.getStatus().digests().containsKey(LAST_SEQUENCE));

    assertThat(service.getStatus().digests()).containsEntry(LAST_SEQUENCE, LAST_DIGEST);
    cluster.waitForLeader();
    cluster.waitUntil(() -> service.getStatus().assessment().tradingDate() != null);
  }

  private static void extractSample(String prefix, Disk disk) throws IOException {
    try (var zip =
        new ZipInputStream(StoredFormatTest.class.getResourceAsStream("/format-1.zip"))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        if (entry.getName().startsWith(prefix)) {
          byte[] content = zip.readAllBytes();
          try (DiskFile file =
              disk.open(entry.getName().substring(prefix.length()), Disk.Mode.WRITE)) {
            file.write(0, content, 0, content.length);
          }
        }
      }
    }
  }
}
