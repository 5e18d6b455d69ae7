package dev.orderpipe.simulatedio;

import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The file names of one disk, as the page cache and as the device hold them. */
final class Directory {
  private final List<Consumer<Map<String, FileContent>>> unsyncedChanges = new ArrayList<>();
  private SortedMap<String, FileContent> files = new TreeMap<>();
  private SortedMap<String, FileContent> durableFiles = new TreeMap<>();

  /** Returns a fully synced copy. */
  Directory createCopy() {
    Directory copy = new Directory();
    files.forEach((name, content) -> copy.files.put(name, content.createCopy()));
    copy.sync();
    return copy;
  }

  List<String> listNames() {
    return List.copyOf(files.keySet());
  }

  List<FileContent> listContents() {
    return new ArrayList<>(files.values());
  }

  long getUsedBytes() {
    long usedBytes = 0;
    for (FileContent content : files.values()) {
      usedBytes += content.getLength();
    }
    return usedBytes;
  }

  boolean containsFile(String name) {
    return files.containsKey(name);
  }

  FileContent getFile(String name) throws NoSuchFileException {
    FileContent content = files.get(name);
    if (content == null) {
      throw new NoSuchFileException(name);
    }
    return content;
  }

  void createFile(String name) {
    FileContent content = new FileContent();
    applyChange(entries -> entries.put(name, content));
  }

  void renameFile(String sourceName, String targetName) throws NoSuchFileException {
    FileContent content = getFile(sourceName);
    applyChange(
        entries -> {
          entries.values().remove(content);
          entries.put(targetName, content);
        });
  }

  void deleteFile(String name) {
    FileContent content = files.get(name);
    applyChange(entries -> entries.remove(name, content));
  }

  void sync() {
    durableFiles = new TreeMap<>(files);
    unsyncedChanges.clear();
  }

  /** Keeps a random subset of the unsynced changes, each of them atomically. */
  void losePower(RandomGenerator random) {
    files = durableFiles;
    for (Consumer<Map<String, FileContent>> change : unsyncedChanges) {
      if (random.nextBoolean()) {
        change.accept(files);
      }
    }
    sync();
    files.values().forEach(content -> content.losePower(random));
  }

  private void applyChange(Consumer<Map<String, FileContent>> change) {
    change.accept(files);
    unsyncedChanges.add(change);
  }
}
