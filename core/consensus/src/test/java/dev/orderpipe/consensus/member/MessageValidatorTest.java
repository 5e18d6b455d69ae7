package dev.orderpipe.consensus.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.consensus.codec.StatusDecoder;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.transport.MessageType;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MessageValidatorTest {
  private final MessageValidator validator = new MessageValidator();
  private final Buffer message = new Buffer(256);

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = "LOG_(?!REPLICATE).*")
  void acceptsTheFieldsOfALaterVersionButNoTruncatedMessage(MessageType type) {
    int[] lengths = findAcceptedLengths(type).toArray();

    assertThat(lengths[0]).isPositive();
    assertThat(lengths).hasSize(message.capacity() - lengths[0]);
  }

  @Test
  void acceptsOneLengthOfAnEntry() {
    assertThat(findAcceptedLengths(MessageType.LOG_REPLICATE)).hasSize(1);
  }

  @Test
  void rejectsUnknownPhase() {
    message.putByte(StatusDecoder.phaseEncodingOffset(), (byte) 200);

    assertThat(findAcceptedLengths(MessageType.LOG_STATUS)).isEmpty();
  }

  private IntStream findAcceptedLengths(MessageType type) {
    return IntStream.range(0, message.capacity())
        .filter(length -> validator.isWellFormed(type, message, 0, length));
  }
}
