package dev.orderpipe.consensus.store;

import dev.orderpipe.io.Disk;
import java.io.IOException;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The mapping between segment numbers and file names. */
final class SegmentNames {
  private static final Pattern NAME = Pattern.compile("log-(\\d{12})\\.segment");

  private SegmentNames() {}

  static String getName(long segmentNumber) {
    return String.format(Locale.ROOT, "log-%012d.segment", segmentNumber);
  }

  static NavigableSet<Long> listNumbers(Disk disk) throws IOException {
    NavigableSet<Long> numbers = new TreeSet<>();
    for (String name : disk.listFiles()) {
      Matcher matcher = NAME.matcher(name);
      if (matcher.matches()) {
        numbers.add(Long.parseLong(matcher.group(1)));
      }
    }
    return numbers;
  }
}
