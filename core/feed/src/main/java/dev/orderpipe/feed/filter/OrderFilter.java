package dev.orderpipe.feed.filter;

import dev.orderpipe.protocol.record.RequestReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Selects the records that can change the orders of some clients and accounts. It may select more.
 *
 * <p>A venue event or a cancel names only an account. So a Bloom filter holds the clients' hashes
 * and the accounts on which they have orders, and each selected order adds its account. Not
 * thread-safe.
 */
public final class OrderFilter {
  private static final int BITS_PER_KEY = 64;
  private static final int MAX_WORD_COUNT = 1 << 14;
  private static final int HEADER_BYTES = 3 * Integer.BYTES;

  private final long[] words;

  /** Every order of these is selected, whatever its client. */
  private final AccountRanges accounts;

  private int keyCount;

  /** {@code expectedKeyCount} is the number of clients and accounts that will be added. */
  public OrderFilter(int expectedKeyCount, AccountRanges accounts) {
    this(
        new long
            [Integer.highestOneBit(
                Math.clamp(4L * expectedKeyCount * BITS_PER_KEY / Long.SIZE, 256, MAX_WORD_COUNT))],
        accounts);
  }

  private OrderFilter(long[] words, AccountRanges accounts) {
    this.words = words;
    this.accounts = accounts;
  }

  /** Reads the result of {@link #encodeFilter}. */
  public static OrderFilter decodeFilter(byte[] bytes, int offset, int length) throws IOException {
    ByteBuffer input =
        ByteBuffer.wrap(bytes, length == 0 ? 0 : offset, length).order(ByteOrder.LITTLE_ENDIAN);
    int wordCount = length < HEADER_BYTES ? 0 : input.getInt();
    int rangeCount = length < HEADER_BYTES ? 0 : input.getInt();
    int groupCount = length < HEADER_BYTES ? 0 : input.getInt();
    if (Integer.bitCount(wordCount) != 1
        || (wordCount | rangeCount | groupCount) < 0
        || input.remaining() != Long.BYTES * (wordCount + 2L * rangeCount + groupCount)) {
      throw new IOException("the order filter of " + length + " bytes is malformed");
    }
    long[] words = new long[wordCount];
    input.asLongBuffer().get(words);
    input.position(input.position() + wordCount * Long.BYTES);
    List<AccountRanges.Range> ranges = new ArrayList<>();
    for (int index = 0; index < rangeCount; index++) {
      ranges.add(new AccountRanges.Range(input.getLong(), input.getLong()));
    }
    return new OrderFilter(
        words, new AccountRanges(ranges, LongStream.generate(input::getLong).limit(groupCount)));
  }

  public byte[] encodeFilter() {
    int rangeCount = accounts.firstAccounts.length;
    int groupCount = accounts.sortedGroups.length;
    ByteBuffer output =
        ByteBuffer.allocate(
                HEADER_BYTES + Long.BYTES * (words.length + 2 * rangeCount + groupCount))
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(words.length)
            .putInt(rangeCount)
            .putInt(groupCount);
    LongStream.of(words).forEach(output::putLong);
    for (int index = 0; index < rangeCount; index++) {
      output.putLong(accounts.firstAccounts[index]).putLong(accounts.lastAccounts[index]);
    }
    LongStream.of(accounts.sortedGroups).forEach(output::putLong);
    return output.array();
  }

  /** Adds an account, or a {@link RequestReader#getClientHash client's hash}. */
  public void addKey(long key) {
    addHash(hashKey(key));
  }

  /** Returns whether no order can be selected. */
  public boolean isEmpty() {
    return accounts.firstAccounts.length + accounts.sortedGroups.length == 0
        && LongStream.of(words).allMatch(word -> word == 0);
  }

  /** Returns whether a filter that is created for the present keys would be larger. */
  public boolean isUndersized() {
    return words.length < MAX_WORD_COUNT && (long) keyCount * BITS_PER_KEY > words.length * 64L;
  }

  public boolean selectRecord(RecordKeys keys) {
    if (keys.scope != RecordKeys.Scope.NEW_ORDER) {
      return keys.scope == RecordKeys.Scope.PARTITION || containsHash(keys.accountHash);
    }
    boolean isSelected =
        (keys.clientHash != 0 && containsHash(keys.clientHash)) || accounts.contains(keys.account);
    if (isSelected) {
      addHash(keys.accountHash);
    }
    return isSelected;
  }

  private void addHash(long hash) {
    keyCount += containsHash(hash) ? 0 : 1;
    words[getWordIndex(hash)] |= getMask(hash);
  }

  private boolean containsHash(long hash) {
    return (~words[getWordIndex(hash)] & getMask(hash)) == 0;
  }

  private int getWordIndex(long hash) {
    return (int) (hash >>> Integer.SIZE) & (words.length - 1);
  }

  /** All three bits of a key are in one word, so a test has one cache miss at most. */
  private static long getMask(long hash) {
    return (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 12));
  }

  /** Returns a bijective mix of {@code key}, which keeps 0. */
  public static long hashKey(long key) {
    long mixed = (key ^ (key >>> 30)) * 0xbf58_476d_1ce4_e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d0_49bb_1331_11ebL;
    return mixed ^ (mixed >>> 31);
  }
}
