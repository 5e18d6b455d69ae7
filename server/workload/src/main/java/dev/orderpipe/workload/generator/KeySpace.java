package dev.orderpipe.workload.generator;

import dev.orderpipe.protocol.record.RecordType;
import java.util.random.RandomGenerator;

/**
 * The references between requests, computed without storing any request.
 *
 * <p>Request numbers and keys both form blocks of 100, and each block's numbers map to its keys by
 * a random permutation. A key's slot in its block fixes its type: orders come first, then cancels,
 * fills, withdrawals, settlements, deposits and retries. Each cancel or fill slot names one order
 * slot a fixed number of blocks earlier. Each block has one repeatable key, and a retry repeats
 * that of a block of log-uniform age. With {@link Storms}, the permutations omit some slots, whose
 * keys follow at the end of a cycle.
 */
final class KeySpace {
  static final int BLOCK_SIZE = 100;
  private static final int PERMUTATION_COUNT = 64;

  private final RequestMix mix;
  private final Storms storms;
  private final boolean coldRetries;
  private final int firstRetrySlot;
  private final int firstStormSlot;
  private final int repeatableSlotCount;
  private int massCancelSlot = -1;
  private long expectedOpenOrderCount;
  private final SeededHash permutationChoices;
  private final SeededHash repeatableSlots;
  private final SeededHash retryAges;
  private final byte[][] permutations = new byte[PERMUTATION_COUNT][];
  private final RecordType[] typesBySlot = new RecordType[BLOCK_SIZE];

  /** By slot, a cancel's or fill's key minus that of its order. 0 for the other types. */
  private final long[] orderDistances = new long[BLOCK_SIZE];

  /** By slot, {@link #orderDistances} less that of the replace, if the request names one. */
  private final long[] namedDistances = new long[BLOCK_SIZE];

  KeySpace(Traffic traffic, RandomGenerator random) {
    mix = traffic.mix();
    storms = traffic.storms();
    coldRetries = traffic.coldRetries();
    int stormEndSlot =
        storms.kind() == Storms.Kind.CANCELS
            ? mix.orderPercent() + mix.cancelPercent()
            : BLOCK_SIZE;
    firstStormSlot = stormEndSlot - storms.percent();
    firstRetrySlot = BLOCK_SIZE - mix.retryPercent();
    permutationChoices = new SeededHash(random);
    repeatableSlots = new SeededHash(random);
    retryAges = new SeededHash(random);
    for (int index = 0; index < PERMUTATION_COUNT; index++) {
      permutations[index] = createPermutation(random);
    }
    repeatableSlotCount = traffic.isBrokerage() ? Brokerage.FIRST_PRICE_SLOT : firstRetrySlot;
    if (traffic.isBrokerage()) {
      expectedOpenOrderCount = Brokerage.assignSlots(this);
    } else {
      assignOrderSlots();
      assignBackOfficeSlots(mix.backOffice());
    }
  }

  /** Makes {@code slot} name the order in {@code orderSlot}, {@code ageBlocks} earlier. */
  void assignSlot(int slot, RecordType type, int orderSlot, long ageBlocks) {
    typesBySlot[slot] = type;
    orderDistances[slot] = ageBlocks * BLOCK_SIZE + slot - orderSlot;
    namedDistances[slot] = orderDistances[slot];
  }

  /**
   * Makes an assigned {@code slot} name its order by the ID of the replace in {@code replaceSlot}.
   */
  void nameReplace(int slot, int replaceSlot) {
    namedDistances[slot] = orderDistances[slot] - orderDistances[replaceSlot];
  }

  /** Returns the lifetime of the order at {@code index} among the {@code count} that end. */
  long getLifetimeBlocks(int index, int count) {
    double ratio = (double) mix.maxOrderLifetime() / mix.minOrderLifetime();
    double exponent = (index + 0.5) / count;
    return Math.max(
        1, Math.round(mix.minOrderLifetime() * StrictMath.pow(ratio, exponent) / BLOCK_SIZE));
  }

  private void assignOrderSlots() {
    for (int slot = 0; slot < BLOCK_SIZE; slot++) {
      typesBySlot[slot] = slot < mix.orderPercent() ? RecordType.ORDER : RecordType.DEPOSIT;
    }
    for (int index = 0; index < mix.cancelPercent(); index++) {
      assignSlot(
          mix.orderPercent() + index,
          RecordType.CANCEL,
          index % mix.orderPercent(),
          getLifetimeBlocks(index));
      expectedOpenOrderCount += index < mix.orderPercent() ? getLifetimeBlocks(index) : 0;
    }
    if (storms.kind() == Storms.Kind.CANCELS) {
      // The deferred cancels of the current cycle.
      expectedOpenOrderCount += (long) storms.percent() * storms.getBlockCount();
    }
  }

  /** Two fills name one order: the first precedes its cancel, and the second races with it. */
  private void assignBackOfficeSlots(BackOfficeMix backOffice) {
    int slot = mix.orderPercent() + mix.cancelPercent();
    int cancelledOrderCount = Math.min(mix.orderPercent(), mix.cancelPercent());
    for (int index = 0; index < backOffice.fillPercent(); index++, slot++) {
      int orderSlot = (index - index % 2) * cancelledOrderCount / backOffice.fillPercent();
      long ageBlocks = Math.ceilDiv(getLifetimeBlocks(orderSlot), 2 - index % 2);
      assignSlot(slot, RecordType.FILL, orderSlot, ageBlocks);
    }
    for (int index = 0; index < backOffice.withdrawalPercent(); index++) {
      typesBySlot[slot++] = RecordType.WITHDRAWAL;
    }
    for (int index = 0; index < backOffice.settlementPercent(); index++) {
      massCancelSlot = slot;
      typesBySlot[slot++] = RecordType.SETTLEMENT;
    }
  }

  long getKey(long number) {
    if (storms.percent() == 0) {
      return getPermutedKey(number / BLOCK_SIZE, getSlot(number));
    }
    long firstBlock = number / storms.cycleLength() * storms.getBlockCount();
    int offset = (int) (number % storms.cycleLength());
    int stormOffset = offset - storms.getStartOffset();
    if (stormOffset < 0) {
      int slotCount = BLOCK_SIZE - storms.percent();
      return getPermutedKey(firstBlock + offset / slotCount, offset % slotCount);
    }
    long block = firstBlock + stormOffset / storms.percent();
    return block * BLOCK_SIZE + firstStormSlot + stormOffset % storms.percent();
  }

  RecordType getType(long key) {
    int slot = getSlot(key);
    return slot == massCancelSlot && key / BLOCK_SIZE % mix.backOffice().massCancelInterval() == 0
        ? RecordType.MASS_CANCEL
        : typesBySlot[slot];
  }

  /** The result is negative for a cancel whose order would precede the run. */
  long getOrderKey(long key) {
    return key - orderDistances[getSlot(key)];
  }

  /** Returns the key whose ID is the order ID of {@code key}. */
  long getNamedKey(long key) {
    return key - namedDistances[getSlot(key)];
  }

  /** Returns whether {@code key} is an order that no cancel names. */
  boolean isExcessOrder(long key) {
    int slot = getSlot(key);
    return slot >= mix.cancelPercent()
        && slot < mix.orderPercent()
        && mix.minOrderLifetime() != RequestMix.UNLIMITED_LIFETIME;
  }

  boolean isRetry(long key) {
    return getSlot(key) >= firstRetrySlot;
  }

  /** At an age of 0 blocks, a retry may be sent before the request that it repeats. */
  long getRetriedKey(long retryKey) {
    long block = retryKey / BLOCK_SIZE;
    double fraction = retryAges.getFraction(retryKey);
    long age =
        coldRetries
            ? (long) (block * (1 + fraction) / 2)
            : (long) StrictMath.pow(block + 2.0, fraction) - 1;
    return getRepeatableKey(Math.max(0, block - age));
  }

  int getRepeatableIndex(long key) {
    long block = key / BLOCK_SIZE;
    return key == getRepeatableKey(block) ? (int) block : -1;
  }

  /** Returns the steady-state number of open orders if no account is short of funds. */
  long getExpectedOpenOrderCount() {
    return expectedOpenOrderCount;
  }

  private long getPermutedKey(long block, int index) {
    return block * BLOCK_SIZE
        + permutations[permutationChoices.getInt(block, PERMUTATION_COUNT)][index];
  }

  private long getRepeatableKey(long block) {
    return block * BLOCK_SIZE + repeatableSlots.getInt(block, repeatableSlotCount);
  }

  private long getLifetimeBlocks(int cancelIndex) {
    return mix.orderPercent() + cancelIndex >= firstStormSlot
        ? storms.getBlockCount()
        : getLifetimeBlocks(cancelIndex, mix.cancelPercent());
  }

  /** {@code key} must not be negative. */
  static int getSlot(long key) {
    return (int) (key % BLOCK_SIZE);
  }

  private byte[] createPermutation(RandomGenerator random) {
    byte[] permutation = new byte[BLOCK_SIZE - storms.percent()];
    for (int index = 0; index < permutation.length; index++) {
      int swapIndex = random.nextInt(index + 1);
      permutation[index] = permutation[swapIndex];
      permutation[swapIndex] = (byte) (index < firstStormSlot ? index : index + storms.percent());
    }
    return permutation;
  }
}
