package dev.orderpipe.feed.filter;

import dev.orderpipe.protocol.AccountIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** An immutable set of accounts, as ranges of IDs and whole groups. */
public final class AccountRanges {
  public static final AccountRanges EMPTY = new AccountRanges(List.of(), LongStream.empty());

  /** Both ends are included. */
  public record Range(long first, long last) {}

  // Disjoint ranges, in ascending order.
  final long[] firstAccounts;
  final long[] lastAccounts;
  final long[] sortedGroups;

  /** {@code ranges} may overlap. */
  public AccountRanges(List<Range> ranges, LongStream groups) {
    List<Range> merged = new ArrayList<>();
    for (Range range : ranges.stream().sorted(Comparator.comparingLong(Range::first)).toList()) {
      Range previous =
          !merged.isEmpty() && merged.getLast().last >= range.first ? merged.removeLast() : range;
      merged.add(new Range(previous.first, Math.max(previous.last, range.last)));
    }
    firstAccounts = merged.stream().mapToLong(Range::first).toArray();
    lastAccounts = merged.stream().mapToLong(Range::last).toArray();
    sortedGroups = groups.sorted().distinct().toArray();
  }

  public AccountRanges computeUnion(AccountRanges other) {
    return new AccountRanges(
        Stream.concat(streamRanges(), other.streamRanges()).toList(),
        LongStream.concat(LongStream.of(sortedGroups), LongStream.of(other.sortedGroups)));
  }

  public boolean contains(long account) {
    int index = Arrays.binarySearch(firstAccounts, account);
    int precedingIndex = -index - 2;
    return index >= 0
        || (precedingIndex >= 0 && account <= lastAccounts[precedingIndex])
        || (sortedGroups.length > 0
            && Arrays.binarySearch(sortedGroups, AccountIds.getGroup(account)) >= 0);
  }

  /** Returns the account if the set has exactly one. */
  public OptionalLong findOnlyAccount() {
    return sortedGroups.length == 0
            && firstAccounts.length == 1
            && firstAccounts[0] == lastAccounts[0]
        ? OptionalLong.of(firstAccounts[0])
        : OptionalLong.empty();
  }

  private Stream<Range> streamRanges() {
    return IntStream.range(0, firstAccounts.length)
        .mapToObj(index -> new Range(firstAccounts[index], lastAccounts[index]));
  }
}
