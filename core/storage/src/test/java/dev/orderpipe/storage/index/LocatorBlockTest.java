package dev.orderpipe.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.storage.block.Block;
import dev.orderpipe.storage.block.RawMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

/** Unlike hashed keys, the generated values are clustered and include the extremes. */
class LocatorBlockTest {
  private static final int SLOT_BITS = 8;
  static final int MAX_VALUE = (1 << (SLOT_BITS + LocatorBlock.REMAINDER_BITS)) - 1;

  @Property(tries = 300, seed = "1")
  void decodingAndSearchingAgreeWithTheEncodedValues(
      @ForAll @Size(max = 400) List<@IntRange(max = MAX_VALUE) Integer> unsortedValues) {
    int[] values = unsortedValues.stream().mapToInt(Integer::intValue).sorted().toArray();
    Block block = new Block();
    LocatorBlock.encode(values, 0, values.length, SLOT_BITS, block);

    int[] decoded = new int[values.length];
    assertThat(LocatorBlock.decode(block, SLOT_BITS, decoded)).isEqualTo(values.length);
    assertThat(decoded).isEqualTo(values);

    try (Arena arena = Arena.ofConfined()) {
      long address =
          arena.allocateFrom(ValueLayout.JAVA_BYTE, block.getBuffer().byteArray()).address();
      assertSlotsHoldValues(address, values);
    }
  }

  private static void assertSlotsHoldValues(long blockAddress, int[] values) {
    for (int value : values) {
      int location = LocatorBlock.locateSlot(blockAddress, SLOT_BITS, value);
      long address = LocatorBlock.getRemaindersAddress(blockAddress, location);
      long firstBytes = RawMemory.getLong(address);
      assertThat(LocatorBlock.mayMatch(firstBytes, location, value, LocatorBlock.REMAINDER_MASK))
          .isTrue();
      int[] remainders = new int[LocatorBlock.getRemainderCount(location)];
      Arrays.setAll(remainders, i -> LocatorBlock.getRemainder(address, location, i));
      int[] expected =
          Arrays.stream(values)
              .filter(other -> (other ^ value) <= LocatorBlock.REMAINDER_MASK)
              .map(other -> other & LocatorBlock.REMAINDER_MASK)
              .toArray();
      assertThat(remainders).isEqualTo(expected);
    }
  }
}
