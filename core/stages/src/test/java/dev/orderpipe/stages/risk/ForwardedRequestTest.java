package dev.orderpipe.stages.risk;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.FieldRules;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.protocol.record.RecordType;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForwardedRequestTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @CsvSource({
    "ORDER,       true,  true,  true,  true",
    "CANCEL,      true,  false, false, true",
    "FILL,        true,  true,  true,  false",
    "DEPOSIT,     false, false, true,  false",
    "MASS_CANCEL, false, false, false, false"
  })
  void fieldsOfEveryLengthAreDecodedAndFitTheReservedBytes(
      RecordType logged, boolean hasKey, boolean hasQuantity, boolean hasPrice, boolean hasSymbol) {
    RecordType type = RecordType.valueOf("NEW_" + logged.name());
    for (int i = 0; i < 20_000; i++) {
      long[] numbers = {
        generateNumber(),
        hasQuantity ? generateNumber() : 0,
        hasPrice ? generateNumber() : 0,
        logged == RecordType.ORDER ? generateNumber() : 0
      };
      long key = random.nextLong();
      int day = random.nextInt(1 << Short.SIZE);
      int length = hasSymbol ? random.nextInt(Limits.MAX_SYMBOL_LENGTH + 1) : 0;
      String symbol = "ABCDEFGHIJKLMNOPQRSTUVW~".substring(0, length);
      BatchWriter output = new BatchWriter(BatchLayout.MAX_RECORD_BYTES);
      output.beginBatch(1, 0);
      output.beginRun(1, 0, 0);
      ForwardedRequest.append(
          output,
          type,
          numbers[0],
          key,
          (int) ~key,
          day,
          /* isOrderDay= */ i % 5 == 0,
          /* isPermanent= */ i % 2 == 0,
          numbers[1],
          numbers[2],
          i % 3,
          new Buffer(symbol.getBytes(US_ASCII)),
          0,
          length,
          numbers[3]);
      BatchReader input = new BatchReader().wrap(output.getBuffer(), 0, output.getLength());
      input.next();
      ForwardedRequestReader request = ForwardedRequests.decodeRequest(input);

      assertThat(input.getBodyLength()).isLessThanOrEqualTo(logged.getMaxOutputBytes());
      assertThat(numbers)
          .containsExactly(
              request.getAccount(),
              request.getQuantity(),
              request.getPriceOrAmount(),
              request.getClientHash());
      assertThat(request.getKeyHigh() == key && request.getKeyLow() == (int) ~key)
          .isEqualTo(hasKey);
      assertThat(request.getEpochDay()).isEqualTo(day);
      assertThat(request.isOrderDay()).isEqualTo(i % 5 == 0);
      assertThat(request.isPermanent()).isEqualTo(i % 2 == 0);
      assertThat(request.getSideCode()).isEqualTo(i % 3);
      assertThat(
              FieldRules.decodeSymbol(
                  request.getSymbolWord(0), request.getSymbolWord(1), request.getSymbolWord(2)))
          .isEqualTo(symbol);
    }
  }

  private long generateNumber() {
    return random.nextInt(10) == 0 ? 0 : random.nextLong() >>> random.nextInt(Long.SIZE);
  }
}
