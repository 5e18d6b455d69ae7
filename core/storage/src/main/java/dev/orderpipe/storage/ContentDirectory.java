package dev.orderpipe.storage;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.io.Worker;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The names, existence and pin counts of a {@link FileStore}'s files. Thread-safe.
 *
 * <p>The monitor is held across renames and deletions. Pinning does not take it, so the polling
 * thread never waits for the disk. A file that exists after it was pinned stays until it is
 * unpinned, or found corrupt, unreadable or missing.
 */
final class ContentDirectory {
  private static final String COMPLETE_SUFFIX = ".data";
  private static final String PARTIAL_SUFFIX = ".partial";
  private static final Pattern COMPLETE_NAME =
      Pattern.compile("[0-9a-f]{32}" + Pattern.quote(COMPLETE_SUFFIX));

  private final SpillingDisk disk;
  private final Set<ContentHash> completeHashes =
      new TreeSet<>(
          Comparator.comparingLong(ContentHash::high).thenComparingLong(ContentHash::low));
  private final Map<ContentHash, Integer> pinCounts = new ConcurrentHashMap<>();
  private final AtomicLong partialFileCount = new AtomicLong();
  private final AtomicLong corruptFileCount = new AtomicLong();

  /** The lost files, and those of earlier processes that this one has not read in full. */
  private final Set<ContentHash> unverifiedHashes = ConcurrentHashMap.newKeySet();

  /** The files that this process has received and not read since. The page cache has them. */
  private final Set<ContentHash> unreadCopyHashes = ConcurrentHashMap.newKeySet();

  /** These files stay on the disk until they are replaced or unreferenced, but count as missing. */
  private final Set<ContentHash> unreadableHashes = new HashSet<>();

  ContentDirectory(SpillingDisk disk) throws IOException {
    this.disk = disk;
    for (String name : disk.listFiles()) {
      if (name.endsWith(PARTIAL_SUFFIX)) {
        disk.delete(name);
      } else if (COMPLETE_NAME.matcher(name).matches()) {
        completeHashes.add(ContentHash.parse(name));
      }
    }
    unverifiedHashes.addAll(completeHashes);
  }

  static String getDiskName(StoredFile file) {
    return file.hash() + COMPLETE_SUFFIX;
  }

  String createPartialName() {
    return partialFileCount.incrementAndGet() + PARTIAL_SUFFIX;
  }

  DiskFile openPartial(String partialName, Disk.Mode mode, boolean maySpill) throws IOException {
    return maySpill ? disk.createSpillableFile(partialName, mode) : disk.open(partialName, mode);
  }

  void deletePartial(String partialName) throws IOException {
    disk.delete(partialName);
  }

  /** Durably turns a synced partial file into {@code file}, and pins it. */
  void publish(String partialName, StoredFile file) throws IOException {
    synchronized (this) {
      disk.rename(partialName, getDiskName(file));
      completeHashes.add(file.hash());
      unreadableHashes.remove(file.hash());
      recordVerification(file);
      pin(file);
    }
    try {
      disk.syncDirectory();
    } catch (IOException e) {
      unpin(file);
      throw e;
    }
  }

  DiskFile open(StoredFile file) throws IOException {
    try {
      return disk.open(getDiskName(file), Disk.Mode.READ);
    } catch (NoSuchFileException e) {
      if (contains(file)) {
        discardMissingFiles();
      }
      throw e;
    } catch (IOException e) {
      return retryRead(file, e, () -> disk.open(getDiskName(file), Disk.Mode.READ));
    }
  }

  /** Like {@link UnreadableFileException#retryRead}. An unreadable file then counts as missing. */
  <T> T retryRead(StoredFile file, IOException failure, Worker.Task<T> read) throws IOException {
    try {
      return UnreadableFileException.retryRead(disk, getDiskName(file), failure, read);
    } catch (UnreadableFileException e) {
      recordUnreadable(file.hash());
      throw e;
    }
  }

  private synchronized void recordUnreadable(ContentHash hash) {
    if (completeHashes.contains(hash)) {
      unreadableHashes.add(hash);
      recordLoss(hash);
    }
  }

  synchronized void retryUnreadableFiles() {
    completeHashes.addAll(unreadableHashes);
    unreadableHashes.clear();
  }

  synchronized void deleteUnreadableFiles() throws IOException {
    for (ContentHash hash : List.copyOf(unreadableHashes)) {
      disk.delete(hash + COMPLETE_SUFFIX);
      unreadableHashes.remove(hash);
    }
  }

  /**
   * Finds the files that another program has deleted. It takes the monitor only if there are any.
   */
  void discardMissingFiles() throws IOException {
    if (!listMissingHashes().isEmpty()) {
      synchronized (this) {
        listMissingHashes().forEach(this::recordLoss);
      }
    }
  }

  private List<ContentHash> listMissingHashes() throws IOException {
    List<ContentHash> hashes = copyHashes(completeHashes);
    Set<String> names = new HashSet<>(disk.listFiles());
    return hashes.stream().filter(hash -> !names.contains(hash + COMPLETE_SUFFIX)).toList();
  }

  private void recordLoss(ContentHash hash) {
    unreadCopyHashes.remove(hash);
    completeHashes.remove(hash);
    unverifiedHashes.add(hash);
    corruptFileCount.incrementAndGet();
  }

  synchronized boolean contains(StoredFile file) {
    return completeHashes.contains(file.hash());
  }

  void recordReceipt(StoredFile file) {
    unreadCopyHashes.add(file.hash());
  }

  /** Returns true once for a file that this process has received and verified. */
  boolean takeReceipt(StoredFile file) {
    return unreadCopyHashes.remove(file.hash()) && !isUnverified(file);
  }

  boolean isUnverified(StoredFile file) {
    return unverifiedHashes.contains(file.hash());
  }

  void recordVerification(StoredFile file) {
    unverifiedHashes.remove(file.hash());
  }

  long getCorruptFileCount() {
    return corruptFileCount.get();
  }

  void pin(StoredFile file) {
    pinCounts.merge(file.hash(), 1, Integer::sum);
  }

  void unpin(StoredFile file) {
    Invariants.check(pinCounts.containsKey(file.hash()), "only a pinned file is unpinned");
    pinCounts.computeIfPresent(file.hash(), (_, count) -> count == 1 ? null : count - 1);
  }

  /** Deletes {@code file} whatever refers to it, so that recovery fetches an intact copy. */
  synchronized CorruptFileException discardCorrupt(StoredFile file, String cause)
      throws IOException {
    recordLoss(file.hash());
    disk.delete(getDiskName(file));
    return new CorruptFileException(file.toString(), cause);
  }

  void deleteUnreferenced(Collection<StoredFile> referenced) throws IOException {
    Set<ContentHash> referencedHashes =
        referenced.stream().map(StoredFile::hash).collect(Collectors.toSet());
    List<ContentHash> hashes = copyHashes(completeHashes);
    hashes.addAll(copyHashes(unreadableHashes));
    for (ContentHash hash : hashes) {
      if (!referencedHashes.contains(hash)) {
        deleteIfUnpinned(hash);
      }
    }
  }

  private synchronized List<ContentHash> copyHashes(Set<ContentHash> hashes) {
    return new ArrayList<>(hashes);
  }

  private synchronized void deleteIfUnpinned(ContentHash hash) throws IOException {
    if (!pinCounts.containsKey(hash)) {
      disk.delete(hash + COMPLETE_SUFFIX);
      unreadCopyHashes.remove(hash);
      completeHashes.remove(hash);
      unreadableHashes.remove(hash);
    }
  }
}
