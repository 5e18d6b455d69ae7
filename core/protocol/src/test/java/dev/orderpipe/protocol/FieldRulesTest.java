package dev.orderpipe.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FieldRulesTest {
  @ParameterizedTest
  @CsvSource({"0, false", "1, true", "64, true", "65, false"})
  void limitsIdLength(int length, boolean expected) {
    assertIdValidity("a".repeat(length), expected);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0x1f, false", "0x20, true", "0x7e, true", "0x7f, false", "0x141, false"})
  void limitsIdToPrintableAscii(int codePoint, boolean expected) {
    assertIdValidity("a" + Character.toString(codePoint), expected);
    assertIdValidity(Character.toString(codePoint) + "a", expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 8, 9, 33, 40, 41, 64})
  void encodedAndTextChecksAgreeOnEveryByteAtEveryIndex(int length) {
    for (int value = 0; value < 256; value++) {
      for (int index = 0; index < length; index++) {
        String id = "A".repeat(index) + (char) value + "9".repeat(length - 1 - index);
        Buffer encoded = new Buffer(id.getBytes(ISO_8859_1));

        assertThat(FieldRules.isValidId(new TextField().wrap(encoded, 0, length)))
            .isEqualTo(FieldRules.isValidId(id));
        assertThat(FieldRules.isValidId(TextField.of(id))).isEqualTo(FieldRules.isValidId(id));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"A", "BRK/B", "BF-B", "BCpC", "600519.SS", "AAPL  270115C00190000"})
  void decodesWordsOfValidSymbol(String symbol) {
    TextField text = TextField.of(symbol);

    assertThat(FieldRules.isValidSymbol(symbol)).isTrue();
    assertThat(FieldRules.isValidSymbol(text)).isTrue();
    assertThat(FieldRules.decodeSymbol(text.getWord(0), text.getWord(1), text.getWord(2)))
        .isEqualTo(symbol);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ABCDEFGHIJKLMNOPQRSTUVWXY", "A\tB", "\u0141"})
  void rejectsInvalidSymbol(String symbol) {
    assertThat(FieldRules.isValidSymbol(symbol)).isFalse();
    assertThat(FieldRules.isValidSymbol(TextField.of(symbol))).isFalse();
  }

  private static void assertIdValidity(String id, boolean expected) {
    byte[] padded = ("\0" + id + "\0").getBytes(UTF_8);
    assertThat(FieldRules.isValidId(id)).isEqualTo(expected);
    assertThat(FieldRules.isValidId(new TextField().wrap(new Buffer(padded), 1, padded.length - 2)))
        .isEqualTo(expected);
  }
}
