package dev.orderpipe.protocol.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.FieldRules;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.TextField;
import java.util.Arrays;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequestCodecTest {
  private final RequestEncoder encoder = new RequestEncoder();
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @CsvSource({
    "A, 2",
    "A-123456, 9",
    "00123456, 5",
    "0123456789abcdef, 9",
    "0123456789ABCDEF, 9",
    "0123456789abcdeF, 17",
    "0123456789abcdeg, 17",
    "f81d4fae-7dec-11d0-a765-00a0c91e6bf6, 17",
    "F81D4FAE-7DEC-11D0-A765-00A0C91E6BF6, 17",
    "f81d4fae-7dec-11d0-a765_00a0c91e6bf6, 37",
    "f81d4fae-7dec-11d0-a765-00a0c91e6bfx, 37"
  })
  void packsOnlyUuidsAndHexadecimalIds(String id, int encodedLength) {
    encoder.encodeIdentity(RecordType.MASS_CANCEL, 1, TextField.of(id));

    assertThat(readRecord().getId()).isEqualTo(id);
    assertThat(encoder.getRecordLength()).isEqualTo(7 + encodedLength);
  }

  @Test
  void keepsTheTextOfAlmostHexadecimalIds() {
    for (int round = 0; round < 50_000; round++) {
      String id = createId();
      String orderId = createId();
      encoder.encodeCancel(1, TextField.of(id), TextField.of(orderId), null, Side.NULL_VAL);

      RequestReader request = readRecord();
      assertThat(request.isValid()).isTrue();
      assertThat(request.getId() + "|" + request.getOrderId()).isEqualTo(id + "|" + orderId);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 255, 256, 1L << 32, 1L << 56, Long.MAX_VALUE})
  void keepsEveryFieldOfAnOrder(long number) {
    encoder
        .encodeOrder(-number, TextField.of("A"), TextField.of("BRK/B"), Side.SELL, number, number)
        .setClient(TextField.of("desk"))
        .setPossibleResend(true)
        .setEpochDay(20_828);

    RequestReader request = readRecord();
    assertThat(request.isValid()).isTrue();
    assertThat(request.getAccount()).isEqualTo(-number);
    assertThat(request.getQuantity()).isEqualTo(number);
    assertThat(request.getPrice()).isEqualTo(number);
    assertThat(request.getAmount()).isZero();
    assertThat(request.getSymbol()).hasToString("BRK/B");
    assertThat(request.getSide()).isEqualTo(Side.SELL);
    assertThat(request.getClient()).isEqualTo("desk");
    assertThat(request.isPossibleResend()).isTrue();
    assertThat(request.getTradingDay()).isEqualTo(2027_01_10);
  }

  @Test
  void longestRequestsFitOneRecord() {
    TextField id = TextField.of("x".repeat(64));
    encoder.encodeCancel(-1, id, id, TextField.of("S".repeat(24)), Side.BUY).setClient(id);
    assertThat(readRecord().isValid()).isTrue();

    encoder.encodeFill(-1, id, id, Long.MAX_VALUE, Long.MAX_VALUE).setClient(id);
    encoder.setOrderEpochDay(0xffff);
    assertThat(readRecord().getOrderEpochDay()).isEqualTo(0xffff);
    assertThat(readRecord().getClient()).isEqualTo(id.toString());
  }

  @Test
  void newRecordKeepsNothingOfThePreviousOne() {
    TextField id = TextField.of("A");
    encoder.encodeFill(1, id, id, 1, 1).setClient(id).setOrderEpochDay(1).setEpochDay(1);
    encoder.setPossibleResend(true).encodeTransfer(RecordType.DEPOSIT, 1, id, 5);
    encoder.setPossibleResend(false);

    RequestEncoder unused = new RequestEncoder().encodeTransfer(RecordType.DEPOSIT, 1, id, 5);
    assertThat(copyRecord(encoder)).isEqualTo(copyRecord(unused));
  }

  @Test
  void absentClientLiesWithinASmallerBuffer() {
    encodeOrder(1, 1).setClient(TextField.of("desk"));
    byte[] record = copyRecord(encoder);
    byte[] bytes = new byte[1000 + record.length];
    System.arraycopy(record, 0, bytes, 1000, record.length);
    RequestReader request = new RequestReader().wrap(new Buffer(bytes), 1000);
    assertThat(request.getClient()).isEqualTo("desk");

    record = copyRecord(encodeOrder(1, 1));
    TextField client = request.wrap(new Buffer(record), 0).getClientField();

    assertThat(client.getLength()).isZero();
    assertThat(client.getOffset()).isBetween(0, record.length);
  }

  @Test
  void keepsTheOptionsOfAMarketOrder() {
    int variant = RequestVariants.encodeOrder(OrderType.MARKET, TimeInForce.IOC);
    encodeOrder(Quantities.parse("0.5"), 0).setTrader(TextField.of("T 7")).setVariant(variant);
    encoder.setCapacity(OrderCapacity.AGENCY).setClient(TextField.of("desk"));
    encoder.setTransactTimeMicros(1_799_000_000_000_001L);

    RequestReader request = readRecord();
    assertThat(request.isValid()).isTrue();
    assertThat(Quantities.format(request.getQuantity())).isEqualTo("0.5");
    assertThat(request.getVariant()).isEqualTo(variant);
    assertThat(request.getTrader()).hasToString("T 7");
    assertThat(request.getCapacity()).isEqualTo(OrderCapacity.AGENCY);
    assertThat(request.getClient()).isEqualTo("desk");
    assertThat(request.getTransactTimeMicros()).isEqualTo(1_799_000_000_000_001L);
  }

  @Test
  void onlyAMarketOrderLacksAPrice() {
    int variant = RequestVariants.encodeOrder(OrderType.MARKET, TimeInForce.DAY);
    encodeOrder(1, 1).setVariant(variant);
    assertThat(readRecord().isValid()).isFalse();

    encoder.encodeIdentity(RecordType.DEPOSIT, 1, TextField.of("A")).setVariant(variant);
    assertThat(readRecord().isValid()).isFalse();
  }

  @Test
  void refusesTextsThatExceedOneRecord() {
    TextField id = TextField.of("x".repeat(64));
    TextField symbol = TextField.of("S".repeat(24));
    encoder.encodeRequest(RecordType.REPLACE, -1, id, id, symbol, Side.BUY, -1, -1);
    encoder.setClient(id).setOrderEpochDay(1);
    assertThat(readRecord().isValid()).isTrue();

    assertThatThrownBy(() -> encoder.setTransactTimeMicros(1))
        .hasMessageContaining("4 characters too long");
  }

  @Test
  void rejectsFieldThatTheTypeLacks() {
    TextField id = TextField.of("A");
    encoder.encodeTransfer(RecordType.MASS_CANCEL, 1, id, 5);
    assertThat(readRecord().isValid()).isFalse();

    encoder.encodeTransfer(RecordType.DEPOSIT, 1, id, 5).setOrderEpochDay(1);
    assertThat(readRecord().isValid()).isFalse();
  }

  @Test
  void alteredRecordIsInvalidOrHasValidFields() {
    int validCount = 0;
    for (int round = 0; round < 200_000; round++) {
      TextField id = TextField.of(createId());
      encoder.encodeCancel(7, id, id, TextField.of("IBM"), Side.BUY).setClient(TextField.of("c"));
      if (round % 2 == 0) {
        encoder.setCapacity(OrderCapacity.AGENCY).setTrader(TextField.of("t"));
      }
      byte[] record = copyRecord(encoder);
      record[2 + random.nextInt(record.length - 2)] = (byte) random.nextInt();
      int length = random.nextBoolean() ? record.length : 2 + random.nextInt(record.length);
      record[0] = (byte) (length - 2);

      RequestReader request =
          new RequestReader().wrap(new Buffer(Arrays.copyOf(record, length)), 0);
      if (request.isValid()) {
        validCount++;
        assertThat(request.getCapacity()).isNotEqualTo(OrderCapacity.NULL_VAL);
        assertThat(request.getTrader().toString()).matches("[ -~]*");
        assertThat(FieldRules.isValidId(request.getId())).isTrue();
        assertThat(FieldRules.isValidId(request.getOrderId())).isTrue();
        assertThat(request.getSide()).isIn(Side.BUY, Side.SELL, Side.SELL_SHORT, Side.NULL_VAL);
      }
    }
    assertThat(validCount).isBetween(10_000, 100_000);
  }

  private String createId() {
    StringBuilder id = new StringBuilder(new UUID(random.nextLong(), random.nextLong()).toString());
    if (random.nextBoolean()) {
      id = new StringBuilder(id.toString().replace("-", "").repeat(2));
      id.setLength(8 * (1 + random.nextInt(8)));
    }
    if (random.nextBoolean()) {
      id.setCharAt(random.nextInt(id.length()), (char) random.nextInt(' ', '~' + 1));
    }
    return random.nextBoolean() ? id.toString() : id.toString().toUpperCase(Locale.ROOT);
  }

  /** The buffer ends with the record, so a read beyond the record throws. */
  private RequestEncoder encodeOrder(long quantity, long price) {
    return encoder.encodeOrder(
        1, TextField.of("A"), TextField.of("IBM"), Side.SELL_SHORT, quantity, price);
  }

  private RequestReader readRecord() {
    return new RequestReader().wrap(new Buffer(copyRecord(encoder)), 0);
  }

  private static byte[] copyRecord(RequestEncoder source) {
    return Arrays.copyOf(source.getRecord().byteArray(), source.getRecordLength());
  }
}
