package dev.orderpipe.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SessionLogTest {
  @Test
  void masksPasswordsAndControlCharacters() {
    assertThat(SessionLog.sanitizeText("35=A\001554=secret\00158=a\nb\001"))
        .isEqualTo("35=A|554=***|58=a|b|");
  }
}
