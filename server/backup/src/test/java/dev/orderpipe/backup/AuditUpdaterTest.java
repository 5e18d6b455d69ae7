package dev.orderpipe.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.recorder.store.AuditFile;
import dev.orderpipe.recorder.store.AuditStore;
import dev.orderpipe.recorder.store.AuditStore.Gap;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuditUpdaterTest {
  private final SimulatedDisk disk = new Simulation(1).createDisk();
  private final FakeAuditSource source = new FakeAuditSource(/* forkSequence= */ 14);
  private final FakeAuditSource abandoned = new FakeAuditSource(/* forkSequence= */ 13);

  @Test
  void fetchesOnlyWhatIsMissing() throws IOException {
    updateRecord(source, 20);

    assertIsComplete(updateRecord(source, 50));
    assertThat(source.getFetchedEntryCount()).isEqualTo(50);
  }

  /** The new history is shorter than the abandoned one, as long, or longer. */
  @ParameterizedTest
  @ValueSource(ints = {15, 20, 30})
  void replacesAndKeepsTheFilesOfAnAbandonedHistory(int lastSequence) throws IOException {
    updateRecord(source, 10);
    updateRecord(abandoned, 20);

    assertIsComplete(updateRecord(source, lastSequence));
    assertThat(disk.listFiles()).filteredOn(name -> name.contains(".abandoned-")).hasSize(1);
  }

  @Test
  void failsIfEveryDonorServesAnotherHistory() throws IOException {
    AuditUpdater updater = new AuditUpdater(disk, abandoned);

    assertThatThrownBy(() -> updater.updateRecord(20, source.getDigest(20)))
        .hasMessageContaining("belongs to another history");
  }

  @Test
  void failsIfAFetchLeavesAGap() throws IOException {
    source.setFailingSequence(5);
    assertThatThrownBy(() -> updateRecord(source, 50)).hasMessageContaining("cannot copy");

    source.setFailingSequence(0);
    assertIsComplete(updateRecord(source, 50));
  }

  @Test
  void repairsACorruptFileOfAnOldDay() throws IOException {
    updateRecord(source, 10);
    updateRecord(source, 50);
    corruptFirstFile();

    assertIsComplete(updateRecord(source, 60));
    assertIsComplete(updateRecord(source, 60));
  }

  @Test
  void reportsACorruptFileThatNoSequencerCanReplace() throws IOException {
    updateRecord(source, 10);
    updateRecord(source, 50);
    String name = corruptFirstFile();
    source.setFirstRetainedSequence(30);

    assertThat(updateRecord(source, 60).corruptFiles()).containsExactly(name);
  }

  @Test
  void endsTheChainAtWhatTheSequencersHaveDiscarded() throws IOException {
    updateRecord(source, 10);
    source.setFirstRetainedSequence(35);

    AuditUpdater.Result result = updateRecord(source, 60);

    assertThat(result.gaps()).containsExactly(new Gap(11, 34));
    assertThat(RequiredDays.describeGap(result.chain())).isEmpty();
  }

  @Test
  void reportsADiscardedPartOfThePreviousDay() throws IOException {
    updateRecord(source, 10);
    source.setFirstRetainedSequence(35);

    AuditUpdater.Result result = updateRecord(source, 50);

    assertThat(RequiredDays.describeGap(result.chain()).orElseThrow())
        .contains("sequence number 34 is missing");
  }

  @Test
  void reportsALateStartAsAGap() throws IOException {
    source.setFirstRetainedSequence(5);

    AuditUpdater.Result result = updateRecord(source, 10);

    assertThat(RequiredDays.describeGap(result.chain())).isPresent();
  }

  /** A restore needs them to continue the archive. */
  @Test
  void extendsAChainByTheRetainedEarlierDays() throws IOException {
    for (int sequence = 10; sequence <= 60; sequence += 10) {
      updateRecord(source, sequence);
    }
    List<AuditFile> files = listFiles();
    long retainedBytes = files.subList(2, 6).stream().mapToLong(AuditFile::length).sum();

    AuditChain chain =
        new ChainVerifier(disk).verifyChain(files, 60, source.getDigest(60), retainedBytes);

    assertThat(chain.getFirstSequence()).isEqualTo(11);
  }

  private AuditUpdater.Result updateRecord(FakeAuditSource history, int lastSequence)
      throws IOException {
    return new AuditUpdater(disk, history)
        .updateRecord(lastSequence, history.getDigest(lastSequence));
  }

  private void assertIsComplete(AuditUpdater.Result result) {
    assertThat(result.gaps()).isEmpty();
    assertThat(result.corruptFiles()).isEmpty();
    assertThat(result.chain().getFirstSequence()).isEqualTo(1);
    for (AuditFilePrefix part : result.chain().parts()) {
      assertThat(part.file().lastDigest())
          .isEqualTo(source.getDigest((int) part.file().lastSequence()));
    }
  }

  private String corruptFirstFile() throws IOException {
    AuditFile file = listFiles().getFirst();
    disk.flipBit(file.name(), file.length() / 2);
    return file.name();
  }

  private List<AuditFile> listFiles() throws IOException {
    return AuditStore.open(disk, Long.MAX_VALUE).listFiles();
  }
}
