package dev.orderpipe.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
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
  @ValueSource(ints = {8, 9, 33, 40, 41, 64})
  void encodedAndTextChecksAgreeOnEveryByteAtEveryIndex(int length) {
    for (int value = 1; value < 256; value++) {
      for (int index = 0; index < length; index++) {
        String id = "A".repeat(index) + (char) value + "9".repeat(length - 1 - index);
        Buffer encoded = new Buffer(id.getBytes(ISO_8859_1));

        assertThat(FieldRules.isValidId(encoded, 0, id.length()))
            .isEqualTo(FieldRules.isValidId(id));
        assertThat(FieldRules.isValidSymbol(encoded.getLong(0)))
            .isEqualTo(FieldRules.isValidSymbol(id.substring(0, Long.BYTES)));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"A", "BRK.B", "AZ09.XYZ"})
  void encodesAndDecodesValidSymbol(String symbol) {
    long encoded = FieldRules.encodeSymbol(symbol);

    assertThat(FieldRules.isValidSymbol(symbol)).isTrue();
    assertThat(FieldRules.isValidSymbol(encoded)).isTrue();
    assertThat(FieldRules.decodeSymbol(encoded)).isEqualTo(symbol);
  }

  @Test
  void encodesFirstCharacterInLowestByte() {
    assertThat(FieldRules.encodeSymbol("AB")).isEqualTo(0x4241);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ABCDEFGHI", "a", "A B", "@", "[", "/", ":"})
  void rejectsInvalidSymbol(String symbol) {
    assertThat(FieldRules.isValidSymbol(symbol)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 0x61, 0xc1, 0x4100, 0x420041, -1})
  void rejectsInvalidEncodedSymbol(long symbol) {
    assertThat(FieldRules.isValidSymbol(symbol)).isFalse();
  }

  private static void assertIdValidity(String id, boolean expected) {
    byte[] padded = ("\0" + id + "\0").getBytes(UTF_8);
    assertThat(FieldRules.isValidId(id)).isEqualTo(expected);
    assertThat(FieldRules.isValidId(new Buffer(padded), 1, padded.length - 2)).isEqualTo(expected);
  }
}
