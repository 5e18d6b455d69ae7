package dev.orderpipe.migration.block;

import dev.orderpipe.storage.CorruptFileException;
import dev.orderpipe.storage.StoredFile;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;

/** The files of a snapshot whose names consist of a common prefix and a number. */
public final class FileSeries {
  private final String prefix;
  private final NavigableMap<Long, StoredFile> filesByNumber = new TreeMap<>();

  public FileSeries(List<StoredFile> snapshot, String prefix) throws CorruptFileException {
    this.prefix = prefix;
    for (StoredFile file : snapshot) {
      if (file.name().startsWith(prefix)) {
        try {
          filesByNumber.put(Long.parseLong(file.name().substring(prefix.length())), file);
        } catch (NumberFormatException _) {
          throw new CorruptFileException(file.toString(), "its name does not end in a number");
        }
      }
    }
  }

  public NavigableSet<Long> getNumbers() {
    return filesByNumber.navigableKeySet();
  }

  public StoredFile getFile(long number) throws CorruptFileException {
    StoredFile file = filesByNumber.get(number);
    if (file == null) {
      throw new CorruptFileException(prefix + number, "the snapshot does not list it");
    }
    return file;
  }
}
