package dev.orderpipe.simulatedio;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * An in-memory directory that outlives processes. Calls outside worker jobs take no simulated time.
 * Crash the process that uses the disk before {@link #losePower}, {@link #restore} or {@link
 * #erase}.
 */
public final class SimulatedDisk implements Disk {
  public static final long DEFAULT_CAPACITY_BYTES = 1L << 40;

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private Directory directory = new Directory();
  private long totalBytes = DEFAULT_CAPACITY_BYTES;
  private long capacityBytes = DEFAULT_CAPACITY_BYTES;
  private long maxOpenFiles = Long.MAX_VALUE;
  private long openFileCount;
  private long minLatencyNs = 100_000;
  private long maxLatencyNs = 400_000;
  private boolean stalled;
  private boolean syncFailing;
  private Predicate<String> isUnwritable = _ -> false;
  private long pauseCount;

  SimulatedDisk(Scheduler scheduler) {
    this.scheduler = scheduler;
    random = scheduler.createRandom();
  }

  /** Sets the duration of a sync or a synchronous write. */
  public void setLatency(Duration min, Duration max) {
    minLatencyNs = min.toNanos();
    maxLatencyNs = max.toNanos();
  }

  /** While stalled, a worker that has ever used this disk starts and completes no job. */
  public void setStalled(boolean stalled) {
    this.stalled = stalled;
  }

  /** While set, every sync and synchronous write throws an {@link IOException}. */
  public void setSyncFailing(boolean syncFailing) {
    this.syncFailing = syncFailing;
  }

  /** Sets the reported limit, which this disk does not enforce. */
  public void setMaxOpenFiles(long maxOpenFiles) {
    this.maxOpenFiles = maxOpenFiles;
  }

  @Override
  public long getMaxOpenFiles() {
    return maxOpenFiles;
  }

  /** Makes each write to a file whose name matches {@code isUnwritable} throw an IOException. */
  public void setUnwritableFiles(Predicate<String> isUnwritable) {
    this.isUnwritable = isUnwritable;
  }

  /** A write that would grow the files beyond {@code capacityBytes} throws an IOException. */
  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Sets the reported size, which limits no write. */
  public void setTotalBytes(long totalBytes) {
    this.totalBytes = totalBytes;
  }

  /** Includes the files that a crashed process has left open. */
  public long getOpenFileCount() {
    return openFileCount;
  }

  void addToOpenFileCount(int count) {
    openFileCount += count;
  }

  public long getUsedBytes() {
    return directory.getUsedBytes();
  }

  /** Returns the number of calls of {@link #pause}, which take no simulated time. */
  public long getPauseCount() {
    return pauseCount;
  }

  /** Loses a random subset of the unsynced 512-byte sectors and directory operations. */
  public void losePower() {
    directory.losePower(random);
  }

  /** Corrupts a non-zero byte of a random file. Returns false if there is none. */
  public boolean flipRandomBit() {
    List<FileContent> contents = directory.listContents();
    Collections.shuffle(contents, random);
    return contents.stream().anyMatch(content -> content.flipRandomBit(random));
  }

  /** Flips one bit of the byte at {@code position}. */
  public void flipBit(String name, long position) throws IOException {
    FileContent content = directory.getFile(name);
    content.flipBit(Objects.checkIndex(position, content.getLength()), random.nextInt(Byte.SIZE));
  }

  /** Returns an independent disk with the current files, as a backup would hold them. */
  public SimulatedDisk createCopy() {
    SimulatedDisk copy = new SimulatedDisk(scheduler);
    copy.restore(this);
    return copy;
  }

  /** Replaces all files by those of {@code backup}. */
  public void restore(SimulatedDisk backup) {
    directory = backup.directory.createCopy();
  }

  public void erase() {
    directory = new Directory();
  }

  @Override
  public DiskFile open(String name, Mode mode) throws IOException {
    recordUse();
    if (mode.isWritable() && !directory.containsFile(name)) {
      beginMutation();
      directory.createFile(name);
    }
    return new SimulatedFile(this, name, directory.getFile(name), mode);
  }

  @Override
  public List<String> listFiles() {
    return directory.listNames();
  }

  @Override
  public void rename(String sourceName, String targetName) throws IOException {
    beginMutation();
    directory.renameFile(sourceName, targetName);
  }

  @Override
  public void delete(String name) {
    beginMutation();
    directory.deleteFile(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    beginSync();
    directory.sync();
  }

  /** A lower capacity stands for space that other programs have taken. */
  @Override
  public long getTotalBytes() {
    return totalBytes;
  }

  @Override
  public long getFreeBytes() {
    return Math.max(0, capacityBytes - getUsedBytes());
  }

  @Override
  public void pause(long durationNs) {
    pauseCount++;
  }

  void checkWritable(String name) throws IOException {
    if (isUnwritable.test(name)) {
      throw new IOException("Input/output error");
    }
  }

  boolean isStalled() {
    return stalled;
  }

  long sampleLatencyNs() {
    return random.nextLong(minLatencyNs, maxLatencyNs + 1);
  }

  boolean sampleCacheHit() {
    return random.nextBoolean();
  }

  void recordUse() {
    scheduler.getCurrentThread().recordDiskUse(this);
  }

  void beginMutation() {
    recordUse();
    scheduler.getCurrentThread().passCrashPoint();
  }

  void beginSync() throws IOException {
    beginMutation();
    scheduler.getCurrentThread().addBlockedNs(sampleLatencyNs());
    if (syncFailing) {
      throw new IOException("Input/output error");
    }
  }
}
