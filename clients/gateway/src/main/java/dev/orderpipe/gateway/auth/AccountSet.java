package dev.orderpipe.gateway.auth;

import dev.orderpipe.feed.filter.AccountRanges;
import dev.orderpipe.feed.filter.AccountRanges.Range;
import dev.orderpipe.gateway.input.FieldParser;
import dev.orderpipe.protocol.AccountIds;
import java.util.ArrayList;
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

  private final String text;

  private final AccountRanges ranges;

  private AccountSet(String text, AccountRanges ranges) {
    this.text = text;
    this.ranges = ranges;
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
    return new AccountSet(String.join(",", items), new AccountRanges(ranges, groups.build()));
  }

  public boolean contains(long account) {
    return ranges.contains(account);
  }

  public AccountRanges getRanges() {
    return ranges;
  }

  /** Returns the account if the set has exactly one. */
  public OptionalLong findOnlyAccount() {
    return ranges.findOnlyAccount();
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
}
