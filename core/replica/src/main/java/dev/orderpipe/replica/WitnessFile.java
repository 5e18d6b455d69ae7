package dev.orderpipe.replica;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.multicast.LogWitness;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Checksums;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link LogWitness} across restarts. Nothing waits for the file, and it is never synced:
 * its entry can contradict a log, but a restarted witness is stale and confirms none.
 */
public final class WitnessFile implements Worker.Job {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessFile.class);
  private static final String NAME = "witness";
  private static final long WRITE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int DIGEST_OFFSET = Long.BYTES;
  private static final int CHECKSUM_OFFSET = DIGEST_OFFSET + Long.BYTES;

  /** The files of earlier versions end here. */
  private static final int CLUSTER_ID_OFFSET = CHECKSUM_OFFSET + Integer.BYTES;

  private static final int PARTITION_OFFSET = CLUSTER_ID_OFFSET + Long.BYTES;
  private static final int LENGTH = PARTITION_OFFSET + Integer.BYTES;

  /** The worker owns it while {@link #writing} is set. */
  private final Buffer content = new Buffer(LENGTH);

  private final Disk disk;
  private final LogWitness witness;
  private final Worker worker;
  private long writtenIndex;
  private long nextWriteNs;
  private boolean writing;
  private boolean failing;

  /** Passes the stored entry to {@code witness}. Blocking. */
  WitnessFile(Disk disk, LogWitness witness, Environment environment) {
    this.disk = disk;
    this.witness = witness;
    worker = environment.createWorker(NAME, Environment.Priority.BACKGROUND);
    content.putLong(CLUSTER_ID_OFFSET, witness.getTransportSettings().siteId());
    content.putInt(PARTITION_OFFSET, witness.getTransportSettings().partition());

    try {
      disk.readFileIfExists(NAME, LENGTH)
          .map(Buffer::new)
          .filter(WitnessFile::isIntact)
          .filter(this::isOfThisPartition)
          .ifPresent(
              stored -> witness.restoreEntry(stored.getLong(0), stored.getLong(DIGEST_OFFSET)));
    } catch (IOException e) {
      LOG.warn("Cannot read the file {}: {}", NAME, e.toString());
    }
    writtenIndex = witness.getLogIndex();
  }

  /** Lets a stopped replica follow a log that lacks the stored entry. Blocking. */
  public static void deleteFile(Disk disk) throws IOException {
    disk.delete(NAME);
    disk.syncDirectory();
  }

  /** Needs no timer: a replica runs at least once per report. */
  void writeIfDue(long nowNs) {
    if (nowNs < nextWriteNs || writing || witness.getLogIndex() == writtenIndex) {
      return;
    }

    content.putLong(0, witness.getLogIndex());
    content.putLong(DIGEST_OFFSET, witness.getLogDigest());
    content.putInt(CHECKSUM_OFFSET, computeChecksum(content));
    writing = true;
    nextWriteNs = nowNs + WRITE_INTERVAL_NS;
    worker.submit(this);
  }

  @Override
  public void run() throws IOException {
    try (DiskFile file = disk.open(NAME, Disk.Mode.WRITE)) {
      file.write(0, content.byteArray(), 0, LENGTH);
    }
  }

  @Override
  public void complete(@Nullable IOException failure) {
    if (failure == null) {
      writtenIndex = content.getLong(0);
    } else if (!failing) {
      LOG.warn("Cannot write the file {}: {}", NAME, failure.toString());
    }
    failing = failure != null;
    writing = false;
  }

  /** The entry of another log would contradict every view of this one. */
  private boolean isOfThisPartition(Buffer stored) {
    boolean matches =
        stored.capacity() == CLUSTER_ID_OFFSET
            || (stored.getLong(CLUSTER_ID_OFFSET) == content.getLong(CLUSTER_ID_OFFSET)
                && stored.getInt(PARTITION_OFFSET) == content.getInt(PARTITION_OFFSET));
    if (!matches) {
      LOG.warn("Ignoring the file {}, which belongs to another cluster or partition", NAME);
    }
    return matches;
  }

  private static boolean isIntact(Buffer stored) {
    return (stored.capacity() == LENGTH || stored.capacity() == CLUSTER_ID_OFFSET)
        && stored.getInt(CHECKSUM_OFFSET) == computeChecksum(stored);
  }

  private static int computeChecksum(Buffer buffer) {
    return Checksums.computeCrc32c(buffer.byteArray(), CHECKSUM_OFFSET);
  }
}
