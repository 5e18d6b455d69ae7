package dev.orderpipe.gateway.fix;

import static dev.orderpipe.gateway.fix.FixFixture.ORDER;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A session while the reloads of the clients' files are overdue. */
class FixClientReloadTest {
  private FixFixture fixture;
  private TestConnection connection;

  @BeforeEach
  void logOn(@TempDir Path directory) throws IOException {
    fixture = new FixFixture(directory);
    fixture.reloadClients();
    connection = fixture.logOn();
  }

  @Test
  void aLastingDelayEndsTheSessionAfterItsReports() {
    connection.sendMessage('D', 2, ORDER);
    fixture.advanceTime(Duration.ofSeconds(6), connection);
    connection.sendMessage('D', 3, ORDER.replace("11=A", "11=B"));
    fixture.pipeline.acceptCall();
    connection.checkTimers();

    connection.expectMessage("11=A", "150=0");
    connection.expectLogout("cannot read its clients/ directory in time");
    assertThat(fixture.pipeline.calls).isEmpty();
  }

  @Test
  void shortDelaysDoNotAddUp() {
    for (int count = 0; count < 3; count++) {
      fixture.advanceTime(Duration.ofSeconds(4), connection);
      fixture.reloadClients();
    }
    assertOrderIsAccepted();
  }

  @Test
  void aPauseOfTheGatewayEndsNoSession() {
    fixture.advanceTime(Duration.ofSeconds(20));
    connection.checkTimers();
    fixture.reloadClients();
    assertOrderIsAccepted();
  }

  private void assertOrderIsAccepted() {
    connection.sendMessage('D', 2, ORDER);
    fixture.pipeline.acceptCall();
    connection.expectMessage("150=0");
  }
}
