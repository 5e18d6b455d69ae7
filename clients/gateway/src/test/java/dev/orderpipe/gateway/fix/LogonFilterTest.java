package dev.orderpipe.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.gateway.auth.AccountSet;
import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.auth.Permissions;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogonFilterTest {
  @ParameterizedTest
  @CsvSource({
    "1, true",
    "30, true",
    "999, true",
    "0, false",
    "-1, false",
    "1000, false",
    "'', false"
  })
  void requiresHeartbeats(String interval, boolean isAccepted, @TempDir Path directory)
      throws IOException {
    String password =
        ClientRegistry.addClient(directory, "desk", new Permissions(AccountSet.parse("1"), false));
    String logon =
        "8=FIX.4.4|9=0|35=A|49=desk|56=ORDERPIPE|108=%s|554=%s|".formatted(interval, password);

    LogonFilter filter = new LogonFilter(ClientRegistry.readClients(directory));
    assertThat(filter.findLogonError(logon.replace('|', '\u0001')).isEmpty()).isEqualTo(isAccepted);
  }
}
