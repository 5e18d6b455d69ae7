package dev.orderpipe.gateway.auth;

import dev.orderpipe.gateway.input.FieldParser;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A set of account numbers, written as in {@code 17,100-199}. */
public final class AccountSet {
  private record Range(long first, long last) {
    Range {
      if (first > last) {
        throw new IllegalArgumentException("account range " + first + "-" + last + " is empty");
      }
    }

    static Range parse(String text) {
      String[] bounds = text.split("-", 2);
      return new Range(
          FieldParser.parsePositiveLong("account", bounds[0].strip()),
          FieldParser.parsePositiveLong("account", bounds[bounds.length - 1].strip()));
    }

    @Override
    public String toString() {
      return first == last ? Long.toString(first) : first + "-" + last;
    }
  }

  private final List<Range> ranges;

  private AccountSet(List<Range> ranges) {
    this.ranges = ranges;
  }

  public static AccountSet parse(String text) {
    return new AccountSet(Stream.of(text.split(",", -1)).map(Range::parse).toList());
  }

  public boolean contains(long account) {
    for (int index = 0; index < ranges.size(); index++) {
      if (account >= ranges.get(index).first && account <= ranges.get(index).last) {
        return true;
      }
    }
    return false;
  }

  /** Returns the account if the set has exactly one. */
  public OptionalLong findOnlyAccount() {
    Range range = ranges.getFirst();
    return ranges.size() == 1 && range.first == range.last
        ? OptionalLong.of(range.first)
        : OptionalLong.empty();
  }

  @Override
  public String toString() {
    return ranges.stream().map(Range::toString).collect(Collectors.joining(","));
  }
}
