package dev.orderpipe.workload.replay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.record.InstrumentStatus;
import dev.orderpipe.workload.replay.InstrumentFile.Instrument;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InstrumentFileTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "symbol,reference_price,status,multiplier,shortable\nBRK/B,0.60125,halted,100,true\nX,,,,",
        "\ufeffList\rShortable;Symbol;Reference Price;Status;Multiplier\r"
            + "YES;BRK/B;0,60125;Halted;100\r;;\rno;X"
      })
  void readsEveryColumn(String text) throws IOException {
    assertThat(readInstruments(text))
        .containsExactly(
            new Instrument("BRK/B", Prices.parse("0.60125"), InstrumentStatus.HALTED, 100, true),
            new Instrument("X", 0, InstrumentStatus.ACTIVE, 1, false));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          status     | A,0           | line 3, column reference_price: must be positive
          status     | A,1,open      | line 3, column status: must be one of [active,
          multiplier | A,1,0         | line 3, column multiplier: must be between 1 and
          shortable  | A,1,maybe     | line 3, column shortable: must be true or false
          note       | A,1,234.50    | line 3, column reference_price: '1,234.50' may be one number
          note       | IBM,2         | line 3, column symbol: an earlier row has 'IBM' too
          currency   | A,1,EUR       | line 3: column 3 has the unknown name 'currency'
          """)
  void namesLineColumnAndCause(String column, String row, String expectedMessage) {
    assertThatExceptionOfType(MalformedFileException.class)
        .isThrownBy(() -> readInstruments("symbol,reference_price," + column + "\nIBM,190\n" + row))
        .withMessageStartingWith(expectedMessage);
  }

  private static List<Instrument> readInstruments(String text) throws IOException {
    return InstrumentFile.read(new ByteArrayInputStream(text.getBytes(UTF_8)), List.of());
  }
}
