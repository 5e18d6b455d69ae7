package dev.orderpipe.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.consensus.codec.StatusDecoder;
import dev.orderpipe.protocol.Buffer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessageValidatorTest {
  private final MessageValidator validator = new MessageValidator();
  private final Buffer message = new Buffer(256);

  @ParameterizedTest
  @ValueSource(ints = {40, 41, 42, 43, 44, 45})
  void acceptsOneLengthPerType(int type) {
    assertThat(findAcceptedLengths(type)).hasSize(1);
  }

  @Test
  void rejectsUnknownPhase() {
    message.putByte(StatusDecoder.phaseEncodingOffset(), (byte) 200);

    assertThat(findAcceptedLengths(StatusDecoder.TEMPLATE_ID)).isEmpty();
  }

  private IntStream findAcceptedLengths(int type) {
    return IntStream.range(0, message.capacity())
        .filter(length -> validator.isWellFormed(type, message, 0, length));
  }
}
