package dev.orderpipe.recorder.store;

import dev.orderpipe.feed.format.AuditBlocks;
import dev.orderpipe.feed.format.BlockEncoder;
import dev.orderpipe.feed.format.CorruptBlockException;
import dev.orderpipe.feed.message.RecordBlockHeaderDecoder;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of one sequencer's audit record. A sequence number belongs to the last file that starts
 * at or before it. Thread-safe; the polling thread calls no method that takes or changes files.
 */
public final class AuditStore {
  private static final Logger LOG = LoggerFactory.getLogger(AuditStore.class);

  /** They span the newest 2 GiB, where a subscriber continues that has fallen behind. */
  private static final int MAX_SEEK_POINTS = 4096;

  private static final String DISCARDED_NAME = AuditFile.PREFIX + "discarded.tmp";

  /** Sequence numbers that the record lacks; both bounds are inclusive. */
  public record Gap(long firstSequence, long lastSequence) {
    boolean overlapsFile(AuditFile file) {
      return firstSequence <= file.lastSequence() && lastSequence >= file.firstSequence();
    }
  }

  private final ConcurrentNavigableMap<Long, AuditFile> filesBySequence =
      new ConcurrentSkipListMap<>();

  /** The position of some blocks in their files, by their first sequence number. */
  private final ConcurrentNavigableMap<Long, Long> seekPoints = new ConcurrentSkipListMap<>();

  private final AtomicLong lastSequence = new AtomicLong();
  private final AtomicLong lastIndex = new AtomicLong();
  private final AtomicLong gapVersion = new AtomicLong();
  private final AtomicReference<@Nullable AuditFile> suspectFile = new AtomicReference<>();
  private final Disk disk;

  private AuditStore(Disk disk) {
    this.disk = disk;
  }

  /**
   * Completes the files that a crash left open, and removes the blocks that extend beyond the log
   * entry {@code maxIndex}.
   */
  public static AuditStore open(Disk disk, long maxIndex) throws IOException {
    return open(disk, maxIndex, /* skipsUnreadableFiles= */ false);
  }

  /** With {@code skipsUnreadableFiles}, a file that cannot be read becomes a gap. */
  public static AuditStore open(Disk disk, long maxIndex, boolean skipsUnreadableFiles)
      throws IOException {
    AuditStore store = new AuditStore(disk);
    for (String name : disk.listFiles(AuditFile.PREFIX)) {
      try {
        if (AuditFile.isRecordFile(name)) {
          store.recoverFile(name, maxIndex);
        }
      } catch (UnreadableAuditFileException e) {
        if (!skipsUnreadableFiles) {
          throw e;
        }
        LOG.warn("{}; copying its rows from a peer", e.getMessage());
        if (maxIndex != Long.MAX_VALUE) {
          // It may hold entries that the log has lost.
          store.quarantineFile(name);
        }
      }
    }
    return store;
  }

  public Disk getDisk() {
    return disk;
  }

  /** Returns the newest sequence number that any file has held. */
  public long getLastSequence() {
    return lastSequence.get();
  }

  /** Returns the newest log entry that any file has held. */
  public long getLastIndex() {
    return lastIndex.get();
  }

  /** Returns a number that changes with each new gap, and before {@link #getLastIndex} does. */
  public long getGapVersion() {
    return gapVersion.get();
  }

  /** Returns the files, oldest first. */
  public List<AuditFile> listFiles() {
    return List.copyOf(filesBySequence.values());
  }

  public @Nullable AuditFile findFile(long sequence) {
    Map.Entry<Long, AuditFile> floor = filesBySequence.floorEntry(sequence);
    return floor != null && sequence <= floor.getValue().lastSequence() ? floor.getValue() : null;
  }

  /** Returns the position in {@code file} of a block at or before {@code sequence}. */
  public long findSeekPosition(AuditFile file, long sequence) {
    Map.Entry<Long, Long> point = seekPoints.floorEntry(sequence);
    return point == null || point.getKey() <= file.firstSequence() ? 0 : point.getValue();
  }

  public @Nullable AuditFile findLastFile() {
    Map.Entry<Long, AuditFile> last = filesBySequence.lastEntry();
    return last == null ? null : last.getValue();
  }

  /** Returns the start of the first file after {@code sequence}, or Long.MAX_VALUE. */
  public long getNextFileSequence(long sequence) {
    return Objects.requireNonNullElse(filesBySequence.higherKey(sequence), Long.MAX_VALUE);
  }

  /** Returns what is missing through {@link #getLastSequence}, newest first. */
  public List<Gap> listGaps() {
    List<Gap> gaps = new ArrayList<>();
    long endSequence = getLastSequence();
    long nextSequence = 1;
    for (AuditFile file : filesBySequence.values()) {
      if (file.firstSequence() > nextSequence) {
        gaps.addFirst(new Gap(nextSequence, file.firstSequence() - 1));
      }
      nextSequence = file.lastSequence() + 1;
    }
    if (nextSequence <= endSequence) {
      gaps.addFirst(new Gap(nextSequence, endSequence));
    }
    return gaps;
  }

  /** Turns the part of {@code file} from its first corrupt block on into a gap. */
  public void excludeCorruptBlocks(AuditFile file) throws IOException {
    AuditFile intactPart = null;
    try (AuditFileReader reader = new AuditFileReader(disk, file.name())) {
      intactPart = reader.scanBlocks(file.lastIndex());
    } catch (NoSuchFileException _) {
      // The whole file becomes a gap.
    }
    if (!file.equals(intactPart)) {
      keepIntactPart(file, intactPart);
    }
  }

  /** Reports that a read of {@code file} has failed. Only the latest report is kept. */
  public void reportSuspectFile(AuditFile file) {
    suspectFile.set(file);
  }

  @Nullable AuditFile pollSuspectFile() {
    AuditFile file = suspectFile.getAndSet(null);
    return file == null ? null : filesBySequence.get(file.firstSequence());
  }

  /** Turns the rest of {@code file} into a gap, and renames it if no part is intact. */
  synchronized void keepIntactPart(AuditFile file, @Nullable AuditFile intactPart)
      throws IOException {
    if (excludeRest(file, intactPart) != null && intactPart == null) {
      quarantineFile(file.name());
    }
  }

  /**
   * Turns what follows {@code intactPart} in {@code file}, which may have grown, into a gap.
   * Changes nothing on the disk.
   *
   * @return the previous description, or null if the store had no more than {@code intactPart}
   */
  synchronized @Nullable AuditFile excludeRest(AuditFile file, @Nullable AuditFile intactPart) {
    AuditFile current = filesBySequence.get(file.firstSequence());
    if (current == null || (intactPart != null && current.length() <= intactPart.length())) {
      return null;
    }
    seekPoints.clear();
    filesBySequence.compute(file.firstSequence(), (_, _) -> intactPart);
    gapVersion.incrementAndGet();
    return current;
  }

  /** Reverts {@link #excludeRest}, unless another file has taken the name. */
  synchronized void restoreFile(AuditFile file, @Nullable AuditFile intactPart) {
    if (Objects.equals(filesBySequence.get(file.firstSequence()), intactPart)) {
      putFile(file);
    }
  }

  /** Opens a new file. One that has its name was excluded, and is renamed first. */
  DiskFile createFile(String name) throws IOException {
    quarantineFile(name);
    return disk.open(name, Disk.Mode.WRITE);
  }

  /**
   * Appends {@code header} and its body to {@code file}, and returns the new description. Returns
   * null if a part of {@code description} has become a gap.
   */
  synchronized @Nullable AuditFile tryAppendBlock(
      AuditFile description, DiskFile file, RecordBlockHeaderDecoder header) throws IOException {
    if (description.length() > 0 && !containsFile(description)) {
      return null;
    }
    int length = AuditBlocks.HEADER_BYTES + header.bodyBytes();
    file.write(description.length(), header.buffer().byteArray(), header.offset(), length);
    AuditFile extended = description.withEnd(header, description.length() + length);
    putFile(extended);
    return extended;
  }

  /** Writes the blocks from {@code startPosition} on again, or turns damaged ones into a gap. */
  synchronized void rewriteBlocks(AuditFile description, DiskFile file, long startPosition)
      throws IOException {
    BulkMessage block = new BulkMessage();
    try (AuditFileReader reader = new AuditFileReader(disk, description.name())) {
      reader.setPosition(startPosition);
      while (containsFile(description) && reader.getPosition() < description.length()) {
        long position = reader.getPosition();
        block.clear();
        reader.readBlock(block);
        file.write(position, block.getArray(), block.getOffset(), block.getLength());
      }
    } catch (CorruptBlockException | NoSuchFileException _) {
      excludeCorruptBlocks(description);
    }
  }

  private void putFile(AuditFile file) {
    filesBySequence.put(file.firstSequence(), file);
    if (file.firstSequence() > lastSequence.getAndAccumulate(file.lastSequence(), Math::max) + 1) {
      gapVersion.incrementAndGet();
    }
    lastIndex.accumulateAndGet(file.lastIndex(), Math::max);
  }

  void addSeekPoint(long firstSequence, long position) {
    seekPoints.put(firstSequence, position);
    if (seekPoints.size() > MAX_SEEK_POINTS) {
      seekPoints.pollFirstEntry();
    }
  }

  boolean containsFile(AuditFile file) {
    return file.equals(filesBySequence.get(file.firstSequence()));
  }

  void deleteFile(AuditFile file) throws IOException {
    disk.delete(file.name());
    filesBySequence.remove(file.firstSequence());
  }

  /** Deletes a file without a block. An archive gets only files with the name of a record file. */
  void deleteEmptyFile(String name) throws IOException {
    disk.rename(name, DISCARDED_NAME);
    disk.delete(DISCARDED_NAME);
  }

  /** Makes {@code part} the whole content of its file. */
  void truncateFile(AuditFile part) throws IOException {
    try (DiskFile file = disk.open(part.name(), Disk.Mode.WRITE)) {
      file.truncate(part.length());
      file.sync();
      disk.syncDirectory();
      writeFooter(part, file);
    }
  }

  /**
   * Declares the blocks of {@code description}, which must be synced, the whole file. Does nothing
   * if some have become a gap. A file without a footer is only slower to open.
   */
  synchronized void writeFooter(AuditFile description, DiskFile file) {
    if (!containsFile(description)) {
      return;
    }
    byte[] footer =
        new BlockEncoder()
            .createFooter(
                description.lastSequence(), description.lastIndex(), description.lastDigest());
    try {
      file.truncate(description.length());
      file.write(description.length(), footer, 0, footer.length);
    } catch (IOException e) {
      LOG.warn("Cannot write the footer of {}: {}", description.name(), e.toString());
    }
  }

  private void recoverFile(String name, long maxIndex) throws IOException {
    try (AuditFileReader reader = new AuditFileReader(disk, name)) {
      AuditFile complete = reader.describeCompleteFile();
      if (complete != null && complete.lastIndex() <= maxIndex) {
        putFile(complete);
        return;
      }
      AuditFile intactPart = reader.scanBlocks(maxIndex);
      if (intactPart == null) {
        quarantineFile(name);
        return;
      }
      putFile(intactPart);
      truncateFile(intactPart);
    }
  }

  void quarantineFile(String name) throws IOException {
    if (disk.listFiles(name).contains(name)) {
      LOG.warn("{} is damaged; renaming it to {}.invalid", name, name);
      disk.rename(name, name + ".invalid");
    }
  }
}
