package dev.orderpipe.gateway.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.protocol.AccountIds;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccountSetTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "17,100-199,150-250,120-130; 17 100 140 250; 16 18 99 251 A 100-199",
        "5db-10042-1, ACME:*; 5DB-10042-1 ACME:1 acme:x:y; 5DB-10042-2 ACME ACMEX:1 ACM:1 1",
        "=100-199; 100-199; 100 150",
        "*; 1 A ACME:1 9223372036854775807; ''"
      })
  void containsExactlyItsAccounts(String text, String members, String others) {
    AccountSet accounts = AccountSet.parse(AccountSet.parse(text).toString());

    assertThat(members.split(" ")).allMatch(name -> accounts.contains(AccountIds.parse(name)));
    assertThat(others.split(" "))
        .noneMatch(name -> !name.isEmpty() && accounts.contains(AccountIds.parse(name)));
  }

  @Test
  void aGroupIsNeverASingleAccount() {
    assertThat(AccountSet.parse("A,a").findOnlyAccount()).hasValue(AccountIds.parse("A"));
    assertThat(AccountSet.parse("1,ACME:*").findOnlyAccount()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"9-1, =9-1", "5DB-*, 5DB-*", ":*, not a group", "0, positive", "'1,', account"})
  void namesAnInvalidItem(String text, String expectedMessage) {
    assertThatThrownBy(() -> AccountSet.parse(text)).hasMessageContaining(expectedMessage);
  }
}
