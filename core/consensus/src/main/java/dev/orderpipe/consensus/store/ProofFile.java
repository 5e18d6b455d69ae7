package dev.orderpipe.consensus.store;

import dev.orderpipe.consensus.store.codec.ProofDecoder;
import dev.orderpipe.consensus.store.codec.ProofEncoder;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.protocol.Buffer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records, on a memory-backed disk, the newest disk state that the member has told its peers about.
 * The record outlives the process but not the machine, and no backup of the data contains it.
 */
final class ProofFile implements Closeable {
  /** The content of the file. {@code rank} bounds everything that the member has acknowledged. */
  record Proof(long diskId, long voteRevision, long durableFrameNumber, LogRank rank) {
    boolean isSatisfiedBy(Vote vote, LogPosition end) {
      return diskId == vote.diskId()
          && voteRevision <= vote.revision()
          && durableFrameNumber <= end.frameNumber();
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(ProofFile.class);
  private static final long CHECK_INTERVAL_NS = 1_000_000_000;
  private static final String FILE_NAME = "log-proof";
  private static final String TRUST_FILE_NAME = "log-trusted";
  private static final int FILE_BYTES = DiskEnvelope.BODY_OFFSET + ProofEncoder.BLOCK_LENGTH;

  private final Buffer buffer = new Buffer(FILE_BYTES);
  private final ProofEncoder encoder = new ProofEncoder().wrap(buffer, DiskEnvelope.BODY_OFFSET);
  private final Disk disk;
  private DiskFile file;
  private long nextCheckNs;
  private long writtenRevision = -1;
  private long writtenFrameNumber;

  ProofFile(Disk disk) throws IOException {
    this.disk = disk;
    file = disk.open(FILE_NAME, Disk.Mode.WRITE);
  }

  /** Returns null if there is no intact record. */
  static @Nullable Proof read(Disk disk) throws IOException {
    Buffer content = DiskEnvelope.readFile(disk, FILE_NAME, FILE_BYTES);
    if (!DiskEnvelope.isIntact(content, 0, content.capacity(), ProofDecoder.TEMPLATE_ID)) {
      return null;
    }
    ProofDecoder proof =
        new ProofDecoder()
            .wrap(
                content,
                DiskEnvelope.BODY_OFFSET,
                ProofDecoder.BLOCK_LENGTH,
                ProofDecoder.SCHEMA_VERSION);
    return new Proof(
        proof.diskId(),
        proof.voteRevision(),
        proof.durableFrameNumber(),
        new LogRank(proof.logView(), proof.durableIndex()));
  }

  /** Records an operator's statement that the disk is current, for the next start only. */
  static void writeTrust(Disk disk) throws IOException {
    disk.open(TRUST_FILE_NAME, Disk.Mode.WRITE).close();
  }

  /** Returns whether {@link #writeTrust} has been called since the previous call. */
  static boolean consumeTrust(Disk disk) throws IOException {
    boolean trusted = disk.listFiles().contains(TRUST_FILE_NAME);
    if (trusted) {
      disk.delete(TRUST_FILE_NAME);
    }
    return trusted;
  }

  void write(Vote vote, long durableFrameNumber, long durableIndex) throws IOException {
    if (vote.revision() == writtenRevision && durableFrameNumber == writtenFrameNumber) {
      return;
    }
    encoder
        .diskId(vote.diskId())
        .voteRevision(vote.revision())
        .durableFrameNumber(durableFrameNumber)
        .logView(vote.logView())
        .durableIndex(durableIndex);
    DiskEnvelope.sealRecord(buffer, ProofEncoder.TEMPLATE_ID, ProofEncoder.BLOCK_LENGTH);
    file.write(0, buffer.byteArray(), 0, FILE_BYTES);
    writtenRevision = vote.revision();
    writtenFrameNumber = durableFrameNumber;
  }

  /** Logind deletes an ordinary user's files in shared memory at that user's logout. */
  void restoreIfDeleted(long nowNs) {
    if (nowNs < nextCheckNs || writtenRevision < 0) {
      return;
    }
    nextCheckNs = nowNs + CHECK_INTERVAL_NS;
    try {
      if (isDeleted()) {
        replaceDeletedFile();
      }
    } catch (IOException e) {
      LOG.debug("Cannot restore the file {}: {}", FILE_NAME, e.toString());
    }
  }

  /** Opens no file, because another user may have put a pipe in the deleted one's stead. */
  private boolean isDeleted() throws IOException {
    try {
      return !disk.listFiles().contains(FILE_NAME);
    } catch (NoSuchFileException _) {
      return true;
    }
  }

  /** The deleted file stays in use until a write to the new one has succeeded. */
  private void replaceDeletedFile() throws IOException {
    DiskFile restored = disk.open(FILE_NAME, Disk.Mode.WRITE);
    try {
      restored.write(0, buffer.byteArray(), 0, FILE_BYTES);
    } catch (IOException e) {
      restored.close();
      disk.delete(FILE_NAME);
      throw e;
    }
    try (DiskFile _ = file) {
      file = restored;
    }
    LOG.warn("Restored the file {}, which was deleted", FILE_NAME);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
