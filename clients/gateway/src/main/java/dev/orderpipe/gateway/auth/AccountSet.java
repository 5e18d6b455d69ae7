package dev.orderpipe.gateway.auth;

import dev.orderpipe.gateway.input.FieldParser;
import dev.orderpipe.protocol.AccountIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A set of accounts, written as in {@code 17,100-199,5DB-10042-1,ACME:*}, or {@code *} for all. A
 * name of only digits and hyphens needs a leading equals sign.
 */
public final class AccountSet {
  private static final Pattern NUMBER_RANGE = Pattern.compile("([0-9]+) *- *([-0-9]*)");
  private static final String GROUP_SUFFIX = ":*";

  private record Range(long first, long last) {}

  private final String text;

  // Disjoint ranges of account IDs, in ascending order.
  private final long[] firstAccounts;
  private final long[] lastAccounts;

  private final long[] sortedGroups;

  private AccountSet(String text, List<Range> ranges, long[] sortedGroups) {
    this.text = text;
    this.sortedGroups = sortedGroups;
    firstAccounts = ranges.stream().mapToLong(Range::first).toArray();
    lastAccounts = ranges.stream().mapToLong(Range::last).toArray();
  }

  public static AccountSet parse(String text) {
    List<String> items = Stream.of(text.split(",", -1)).map(String::strip).toList();
    List<Range> ranges = new ArrayList<>();
    LongStream.Builder groups = LongStream.builder();
    for (String item : items) {
      if (item.endsWith(GROUP_SUFFIX)) {
        groups.add(AccountIds.parseGroup(item.substring(0, item.length() - GROUP_SUFFIX.length())));
      } else {
        ranges.add(parseRange(item));
      }
    }
    return new AccountSet(
        String.join(",", items), mergeRanges(ranges), groups.build().sorted().toArray());
  }

  public boolean contains(long account) {
    int index = Arrays.binarySearch(firstAccounts, account);
    int precedingIndex = -index - 2;
    return index >= 0
        || (precedingIndex >= 0 && account <= lastAccounts[precedingIndex])
        || Arrays.binarySearch(sortedGroups, AccountIds.getGroup(account)) >= 0;
  }

  /** Returns the account if the set has exactly one. */
  public OptionalLong findOnlyAccount() {
    return sortedGroups.length == 0
            && firstAccounts.length == 1
            && firstAccounts[0] == lastAccounts[0]
        ? OptionalLong.of(firstAccounts[0])
        : OptionalLong.empty();
  }

  @Override
  public String toString() {
    return text;
  }

  private static Range parseRange(String item) {
    if (item.equals("*")) {
      return new Range(Long.MIN_VALUE, Long.MAX_VALUE);
    }
    Matcher bounds = NUMBER_RANGE.matcher(item);
    if (!bounds.matches()) {
      long account =
          FieldParser.parseAccount("account", item.startsWith("=") ? item.substring(1) : item);
      return new Range(account, account);
    }
    long first = FieldParser.parseAccount("account", bounds.group(1));
    long last = FieldParser.parseOrZero(bounds.group(2), AccountIds::parse);
    if (first > last) {
      throw new IllegalArgumentException(
          "account range "
              + item
              + " is empty or malformed; for the account of that name, write ="
              + item);
    }
    return new Range(first, last);
  }

  private static List<Range> mergeRanges(List<Range> ranges) {
    ranges.sort(Comparator.comparingLong(Range::first));
    List<Range> merged = new ArrayList<>();
    for (Range range : ranges) {
      Range previous =
          !merged.isEmpty() && merged.getLast().last >= range.first ? merged.removeLast() : range;
      merged.add(new Range(previous.first, Math.max(previous.last, range.last)));
    }
    return merged;
  }
}
