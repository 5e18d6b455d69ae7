package dev.orderpipe.gateway.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonFieldsTest {
  @ParameterizedTest
  @CsvSource({
    "412.5,4125000",
    "\"412.50\",4125000",
    "5000.00,50000000",
    "0.0001,1",
    "1.0E7,100000000000",
    "1e2,1000000",
    "1E-4,1",
    "922337203685477.5807,9223372036854775807"
  })
  void readsMoneyExactly(String value, long expected) {
    assertThat(parseValue(value).getPositiveMoney("field")).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0",
        "-1",
        "0.0000001",
        "1e999999999",
        "9223372036854775808",
        "null",
        "true",
        "[1]",
        "\"\""
      })
  void namesTheFieldOfAnInvalidNumber(String value) {
    JsonFields fields = parseValue(value);
    assertThatThrownBy(() -> fields.getPositiveMoney("field")).hasMessageStartingWith("field");
    assertThatThrownBy(
            () -> FieldParser.parsePositiveQuantity("field", fields.getNumberText("field")))
        .hasMessageStartingWith("field");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.00001", "17.00005", "1e-40"})
  void aSmallFractionIsNeitherMoneyNorAnAccountsName(String value) {
    assertThatThrownBy(() -> parseValue(value).getPositiveMoney("field"))
        .hasMessageStartingWith("field");
    assertThatThrownBy(() -> parseValue(value).getAccount("field")).hasMessageStartingWith("field");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "[]", "{", "{} {}", "{\"other\":1}", "{\"field\":1,\"field\":2}"})
  void rejectsAMalformedObject(String json) {
    assertThatThrownBy(() -> JsonFields.parse(json.getBytes(UTF_8), List.of("field")))
        .isInstanceOf(IllegalArgumentException.class);
  }

  private static JsonFields parseValue(String value) {
    return JsonFields.parse(("{\"field\":" + value + "}").getBytes(UTF_8), List.of("field"));
  }
}
