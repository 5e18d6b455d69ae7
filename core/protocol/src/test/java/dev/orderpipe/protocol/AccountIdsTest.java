package dev.orderpipe.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.orderpipe.protocol.partition.Partitions;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AccountIdsTest {
  @ParameterizedTest
  @CsvSource({
    "17, 17, false",
    "0017, 17, false",
    "9223372036854775807, 9223372036854775807, false",
    "A, A, true",
    "5db-10042-1, 5DB-10042-1, true",
    "Z::::::::::Z, Z::::::::::Z, true",
    "Z__________, Z__________, true",
    "00000000000A, 00000000000A, true"
  })
  void formatsWhatItParsed(String text, String expected, boolean isNamed) {
    long account = AccountIds.parse(text);
    assertThat(AccountIds.format(account)).isEqualTo(expected);
    assertThat(AccountIds.isNamed(account)).isEqualTo(isNamed);
  }

  @Test
  void packingNeverChanges() {
    assertThat(AccountIds.parse("A")).isEqualTo(Long.MIN_VALUE + 11);
    assertThat(AccountIds.parse("A1")).isEqualTo(Long.MIN_VALUE + 1 + 36 + 10 * 40 + 1);
    assertThat(AccountIds.isNamed(-1)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "-5",
        "A B",
        "\u00c4",
        "ACME:",
        "A123456789012",
        "A_3456789012",
        "9223372036854775808"
      })
  void rejectsInvalidText(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> AccountIds.parse(text))
        .withMessageContaining("'" + text + "'");
  }

  @Test
  void groupIsTheTextBeforeTheFirstColon() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 20_000; round++) {
      StringBuilder text = new StringBuilder().append("A0Z".charAt(random.nextInt(3)));
      random.ints(random.nextInt(11), 0, 5).forEach(index -> text.append("0Z-:9".charAt(index)));
      String name = text.append('X').toString();
      long account = AccountIds.parse(name);
      long group = AccountIds.getGroup(account);

      assertThat(AccountIds.format(account)).isEqualTo(name);
      if (name.contains(":")) {
        String groupName = name.substring(0, name.indexOf(':'));
        assertThat(group).isEqualTo(AccountIds.parseGroup(groupName));
        assertThat(AccountIds.formatGroup(group)).isEqualTo(groupName);
        assertThat(Partitions.getPartition(account, 150))
            .isEqualTo(Partitions.getPartition(group, 150));
      } else {
        assertThat(group).isEqualTo(AccountIds.NO_GROUP);
      }
    }
  }
}
