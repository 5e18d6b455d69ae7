package dev.orderpipe.recorder.store;

import dev.orderpipe.feed.format.BlockEncoder;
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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of one sequencer's audit record. A sequence number belongs to the last file that starts
 * at or before it. Thread-safe; the polling thread calls no method that takes or changes files.
 */
public final class RecordStore {
  private static final Logger LOG = LoggerFactory.getLogger(RecordStore.class);

  /** They span the newest 2 GiB, where a subscriber continues that has fallen behind. */
  private static final int MAX_SEEK_POINTS = 4096;

  private static final String DISCARDED_NAME = RecordFile.PREFIX + "discarded.tmp";

  /** Sequence numbers that the record lacks; both bounds are inclusive. */
  public record Gap(long firstSequence, long lastSequence) {}

  private final ConcurrentNavigableMap<Long, RecordFile> filesBySequence =
      new ConcurrentSkipListMap<>();

  /** The position of some blocks in their files, by their first sequence number. */
  private final ConcurrentNavigableMap<Long, Long> seekPoints = new ConcurrentSkipListMap<>();

  private final AtomicLong lastSequence = new AtomicLong();
  private final Disk disk;

  private RecordStore(Disk disk) {
    this.disk = disk;
  }

  /**
   * Completes the files that a crash left open, and removes the blocks that extend beyond the log
   * entry {@code maxIndex}.
   */
  public static RecordStore open(Disk disk, long maxIndex) throws IOException {
    RecordStore store = new RecordStore(disk);
    for (String name : disk.listFiles(RecordFile.PREFIX)) {
      if (RecordFile.isRecordFile(name)) {
        store.recoverFile(name, maxIndex);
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

  /** Returns the files, oldest first. */
  public List<RecordFile> listFiles() {
    return List.copyOf(filesBySequence.values());
  }

  public @Nullable RecordFile findFile(long sequence) {
    Map.Entry<Long, RecordFile> floor = filesBySequence.floorEntry(sequence);
    return floor != null && sequence <= floor.getValue().lastSequence() ? floor.getValue() : null;
  }

  /** Returns the position in {@code file} of a block at or before {@code sequence}. */
  public long findSeekPosition(RecordFile file, long sequence) {
    Map.Entry<Long, Long> point = seekPoints.floorEntry(sequence);
    return point == null || point.getKey() <= file.firstSequence() ? 0 : point.getValue();
  }

  public @Nullable RecordFile findLastFile() {
    Map.Entry<Long, RecordFile> last = filesBySequence.lastEntry();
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
    for (RecordFile file : filesBySequence.values()) {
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
  public synchronized void excludeCorruptBlocks(RecordFile file) throws IOException {
    try (RecordFileReader reader = new RecordFileReader(disk, file.name())) {
      keepIntactPart(file, reader.scanBlocks(file.lastIndex()));
    } catch (NoSuchFileException _) {
      keepIntactPart(file, null);
    }
  }

  /** Turns the rest of {@code file} into a gap, unless the file has changed meanwhile. */
  synchronized void keepIntactPart(RecordFile file, @Nullable RecordFile intactPart)
      throws IOException {
    seekPoints.clear();
    if (intactPart != null) {
      filesBySequence.replace(file.firstSequence(), file, intactPart);
    } else if (filesBySequence.remove(file.firstSequence(), file)
        && disk.listFiles(file.name()).contains(file.name())) {
      quarantineFile(file.name());
    }
  }

  void putFile(RecordFile file) {
    filesBySequence.put(file.firstSequence(), file);
    lastSequence.accumulateAndGet(file.lastSequence(), Math::max);
  }

  void addSeekPoint(long firstSequence, long position) {
    seekPoints.put(firstSequence, position);
    if (seekPoints.size() > MAX_SEEK_POINTS) {
      seekPoints.pollFirstEntry();
    }
  }

  boolean containsFile(RecordFile file) {
    return file.equals(filesBySequence.get(file.firstSequence()));
  }

  void deleteFile(RecordFile file) throws IOException {
    disk.delete(file.name());
    filesBySequence.remove(file.firstSequence());
  }

  /** A disk with an archive copies only files that have the name of a record file. */
  void deleteWithoutArchiving(RecordFile file) throws IOException {
    disk.rename(file.name(), DISCARDED_NAME);
    filesBySequence.remove(file.firstSequence());
    disk.delete(DISCARDED_NAME);
  }

  /** Makes {@code part} the whole content of its file. */
  void truncateFile(RecordFile part) throws IOException {
    try (DiskFile file = disk.open(part.name(), Disk.Mode.WRITE)) {
      completeFile(part, file);
    }
  }

  /** Syncs the blocks before it writes the footer, which declares them durable. */
  void completeFile(RecordFile description, DiskFile file) throws IOException {
    file.truncate(description.length());
    file.sync();
    disk.syncDirectory();
    byte[] footer =
        new BlockEncoder()
            .createFooter(
                description.lastSequence(), description.lastIndex(), description.lastDigest());
    file.write(description.length(), footer, 0, footer.length);
  }

  private void recoverFile(String name, long maxIndex) throws IOException {
    try (RecordFileReader reader = new RecordFileReader(disk, name)) {
      RecordFile complete = reader.describeCompleteFile();
      if (complete != null && complete.lastIndex() <= maxIndex) {
        putFile(complete);
        return;
      }
      RecordFile intactPart = reader.scanBlocks(maxIndex);
      if (intactPart == null) {
        quarantineFile(name);
        return;
      }
      truncateFile(intactPart);
      putFile(intactPart);
    }
  }

  private void quarantineFile(String name) throws IOException {
    LOG.warn("{} starts with no valid block; renaming it to {}.invalid", name, name);
    disk.rename(name, name + ".invalid");
  }
}
