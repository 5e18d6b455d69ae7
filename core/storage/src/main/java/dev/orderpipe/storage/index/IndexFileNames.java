package dev.orderpipe.storage.index;

import dev.orderpipe.storage.StoredFile;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The prefixes of the logical names of one table's files. A number completes each name. */
record IndexFileNames(int tableId) {
  private static final Pattern TABLE_PATTERN = Pattern.compile("index/([0-9]{1,9})/");

  /** Returns the IDs of the tables that have files in {@code snapshot}, in ascending order. */
  static List<Integer> listTableIds(List<StoredFile> snapshot) {
    return snapshot.stream()
        .map(file -> TABLE_PATTERN.matcher(file.name()))
        .filter(Matcher::lookingAt)
        .map(matcher -> Integer.parseInt(matcher.group(1)))
        .distinct()
        .sorted()
        .toList();
  }

  String getRunPrefix() {
    return getPrefix("run");
  }

  String getTailPrefix() {
    return getPrefix("tail");
  }

  /** A segment's number is its locator's first run number plus its index in the locator. */
  String getSegmentPrefix(int level) {
    return getPrefix("locator-" + level);
  }

  private String getPrefix(String kind) {
    return "index/" + tableId + "/" + kind + "/";
  }
}
