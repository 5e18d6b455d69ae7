package dev.orderpipe.stages.order;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.TextField;
import java.util.HexFormat;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SipHash128Test {
  /** Key and message are the bytes 0, 1, 2 and so on. OpenSSL's SIPHASH computed the results. */
  @ParameterizedTest
  @CsvSource({
    "8, AA12FEE1D5E3DAB4724F16AB35F9C799",
    "9, 81DDB8042CF33994F4720E0094137C42",
    "15, C17E5505B2BD526C2921CDEC1E7E0109",
    "16, D0A8D95715518EEBB513B0F83D9E1793",
    "17, 234126F93FBB668D975112E8FEBDF7EC",
    "44, CD91396C44AF4F5185578D9DD9803F0A",
    "63, 4C5800E34EFE426F079F6B0AA75260AD",
    "72, 6629726FBBC2DD0FA368099EF4502194"
  })
  void hashEqualsReference(int length, String expected) {
    Buffer message = new Buffer(128);
    for (int i = 0; i < message.capacity(); i++) {
      message.putByte(i, (byte) i);
    }
    SipHash128 hash = new SipHash128(message.getLong(Long.BYTES), message.getLong(0));

    TextField text = new TextField().wrap(message, Long.BYTES, length - Long.BYTES);
    long[] words = IntStream.range(0, length / Long.BYTES).mapToLong(text::getWord).toArray();

    hash.hash(message.getLong(0), words, text.getLength());

    Buffer result = new Buffer(2 * Long.BYTES);
    result.putLong(0, hash.getFirstHalf());
    result.putLong(Long.BYTES, hash.getSecondHalf());
    assertThat(result.byteArray()).isEqualTo(HexFormat.of().parseHex(expected));
  }
}
