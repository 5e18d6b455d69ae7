package dev.orderpipe.replica.stage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Buffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RecordDigestTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 8, 9, 16, 26})
  void dependsOnEachInputAndOnNoByteBehindTheRecord(int length) {
    Buffer output = new Buffer(length + RecordDigest.PADDING_BYTES);
    long digest = RecordDigest.chain(1, 2, output, 0, length);

    assertThat(digest)
        .isNotIn(
            RecordDigest.chain(0, 2, output, 0, length),
            RecordDigest.chain(1, 0, output, 0, length));
    for (int bit = 0; bit < output.capacity() * Byte.SIZE; bit++) {
      Buffer changed = new Buffer(output.capacity());
      changed.putByte(bit / Byte.SIZE, (byte) (1 << (bit % Byte.SIZE)));
      assertThat(RecordDigest.chain(1, 2, changed, 0, length) != digest)
          .as("bit %d changes the digest", bit)
          .isEqualTo(bit < length * Byte.SIZE);
    }
  }
}
