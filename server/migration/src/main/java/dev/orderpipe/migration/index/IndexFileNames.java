package dev.orderpipe.migration.index;

import dev.orderpipe.storage.StoredFile;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The prefixes of the logical names of one trading day's files. A number completes each name. */
record IndexFileNames(int day) {
  private static final Pattern DAY_PATTERN = Pattern.compile("index/([0-9]{1,9})/");

  /** Returns the trading days that have files in {@code snapshot}, in ascending order. */
  static List<Integer> listDays(List<StoredFile> snapshot) {
    return snapshot.stream()
        .map(file -> DAY_PATTERN.matcher(file.name()))
        .filter(Matcher::lookingAt)
        .map(matcher -> Integer.parseInt(matcher.group(1)))
        .distinct()
        .sorted()
        .toList();
  }

  boolean hasFiles(List<StoredFile> snapshot) {
    return snapshot.stream().anyMatch(file -> file.name().startsWith(getTailPrefix()));
  }

  String getRunPrefix() {
    return getPrefix("run");
  }

  String getTailPrefix() {
    return getPrefix("tagged-tail");
  }

  String getFormat2TailPrefix() {
    return getPrefix("tail");
  }

  /** A segment's number is its locator's first run number plus its index in the locator. */
  String getSegmentPrefix(int level) {
    return getPrefix("locator-" + level);
  }

  private String getPrefix(String kind) {
    return "index/" + (day == RequestIndex.ARCHIVE_DAY ? "archive" : day) + "/" + kind + "/";
  }
}
