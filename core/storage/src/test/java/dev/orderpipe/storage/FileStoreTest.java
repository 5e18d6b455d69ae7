package dev.orderpipe.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileStoreTest {
  private SimulatedStoreHost host;

  @BeforeEach
  void createHost() throws IOException {
    host = new SimulatedStoreHost(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 65_536, 65_537, 262_132, 262_133, 700_001})
  void finishedFileSurvivesPowerLoss(int length) throws IOException {
    StoredFile file = host.writeFile("a", createContent(length));
    host.restartAfterPowerLoss();
    try (StoredFileReader reader = host.getStore().openReader(file)) {
      assertThat(reader.readAllBytes()).isEqualTo(createContent(length));
    }
  }

  @Test
  void longsSpanBufferBoundaries() throws IOException {
    StoredFileWriter writer = host.getStore().createWriter("a");
    writer.write(7);
    for (long i = 0; i < 40_000; i++) {
      writer.writeLong(-i);
    }
    StoredFileReader reader = host.getStore().openReader(writer.finish());
    assertThat(reader.read()).isEqualTo(7);
    for (long i = 0; i < 40_000; i++) {
      assertThat(reader.readLong()).isEqualTo(-i);
    }
    assertThatThrownBy(reader::readLong).isInstanceOf(EOFException.class);
  }

  @Test
  void unfinishedFilesAreDeletedOnCloseAndOnRestart() throws IOException {
    host.getStore().createWriter("closed").close();
    assertThat(host.getDisk().listFiles()).isEmpty();

    host.getStore().createWriter("interrupted").write(createContent(500_000));
    host.getDisk().syncDirectory();
    host.restartAfterPowerLoss();
    assertThat(host.getDisk().listFiles()).isEmpty();
  }

  @Test
  void deletionSparesPinnedAndReferencedFiles() throws IOException {
    StoredFile unused = host.writeFile("unused", createContent(1));
    StoredFile referenced = host.writeFile("referenced", createContent(2));
    StoredFile pinned = host.writeFile("pinned", createContent(3));
    StoredFile sameContent = host.writeFile("other name", createContent(3));
    FileStore store = host.getStore();
    List.of(unused, referenced, sameContent).forEach(store::unpin);

    store.deleteUnreferenced(List.of(referenced));

    assertThat(List.of(unused, referenced, pinned))
        .filteredOn(store::contains)
        .containsExactly(referenced, pinned);
  }

  @Test
  void receiverAcceptsOnlyTheAnnouncedContent() throws IOException {
    StoredFile file = new SimulatedStoreHost(2).writeFile("a", createContent(100));
    try (StoredFileWriter receiver = host.getStore().createReceiver(file)) {
      receiver.write(new byte[100]);
      assertThatThrownBy(receiver::finish).isInstanceOf(CorruptFileException.class);
    }
    assertThat(host.getDisk().listFiles()).isEmpty();

    try (StoredFileWriter receiver = host.getStore().createReceiver(file)) {
      receiver.write(createContent(100));
      assertThat(receiver.finish()).isEqualTo(file);
    }
    assertThat(host.getStore().contains(file)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {-FileHeader.LENGTH, -5, -1, 0, 99_999})
  void corruptFileIsReportedAndDiscarded(int position) throws IOException {
    StoredFile file = host.writeFile("a", createContent(100_000));
    host.corruptFile(file, position);

    assertThatThrownBy(() -> host.getStore().verify(file))
        .isInstanceOf(CorruptFileException.class)
        .hasMessageContaining(file.hash().toString());
    assertThat(host.getStore().contains(file)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 65_523, 65_524, 65_525, 131_060, 200_000})
  void verifierReadsTheFirstAndTheLastByte(int length) throws IOException {
    for (int position : new int[] {0, length - 1}) {
      StoredFile file = host.writeFile("a", createContent(length));
      host.restartAfterPowerLoss();
      assertThat(host.getStore().isUnverified(file)).isTrue();
      runVerifier(file);
      assertThat(host.getStore().isUnverified(file)).isFalse();

      host.corruptFile(file, position);
      assertThatThrownBy(() -> runVerifier(file)).isInstanceOf(CorruptFileException.class);
      assertThat(host.getStore().openVerifier(file)).isNull();
    }
  }

  @Test
  void readAfterACloseDoesNotDiscardTheFile() throws IOException {
    StoredFile file = host.writeFile("a", createContent(10));
    RandomFileReader reader = host.getStore().openRandomReader(file);
    reader.close();

    assertThatThrownBy(() -> reader.read(0, new byte[1], 0, 1)).isInstanceOf(IOException.class);
    assertThat(host.getStore().contains(file)).isTrue();
  }

  @Test
  void unknownFormatVersionIsRefusedAndKept() throws IOException {
    StoredFile file = host.writeFile("a", createContent(10));
    try (DiskFile raw = host.getDisk().open(ContentDirectory.getDiskName(file), Disk.Mode.WRITE)) {
      raw.write(0, FileHeader.encode(9), 0, FileHeader.LENGTH);
    }

    assertThatThrownBy(() -> host.getStore().verify(file))
        .isInstanceOf(UnsupportedFormatException.class)
        .hasMessageContaining("format version 9");
    assertThat(host.getStore().contains(file)).isTrue();
  }

  private void runVerifier(StoredFile file) throws IOException {
    byte[] buffer = new byte[FileVerifier.CHUNK_BYTES];
    try (FileVerifier verifier = host.getStore().openVerifier(file)) {
      for (boolean complete = false; !complete; ) {
        complete = verifier.verifyNextChunk(buffer);
      }
    }
  }

  private static byte[] createContent(int length) {
    byte[] content = new byte[length];
    new SplittableRandom(length).nextBytes(content);
    return content;
  }
}
