package dev.orderpipe.gateway.fix;

import static dev.orderpipe.gateway.fix.FixFixture.NOW;
import static dev.orderpipe.gateway.fix.FixFixture.ORDER;
import static dev.orderpipe.gateway.fix.TestConnection.addHeader;
import static dev.orderpipe.gateway.fix.TestConnection.frameFields;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Reason;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@link TestConnection} validates each reply against the dictionary of FIX 4.2. */
class Fix42Test {
  private FixFixture fixture;
  private TestConnection connection;

  @BeforeEach
  void logOnWithRawData(@TempDir Path directory) throws IOException {
    fixture = new FixFixture(directory);
    connection = fixture.openConnection();
    sendFields(fixture.formatLogon().replace("554=", "95=" + fixture.password.length() + "|96="));
    connection.expectMessage("8=FIX.4.2", "35=A");
  }

  @Test
  void reportsHaveAnExecTransType() {
    sendFields(addHeader('D', 2, "21=1|" + ORDER));
    fixture.acceptRequests();
    connection.expectMessage("8=FIX.4.2", "20=0", "150=0");

    sendFields(addHeader('H', 3, "1=1|11=A|55=IBM|54=1"));
    fixture.pipeline.answerStatusQuery(OrderStatus.CANCELLED, Reason.OK);
    connection.expectMessage("20=3", "150=4", "39=4");
  }

  @Test
  void omitsOrReplacesTheCodesOfLaterVersions() {
    sendFields(addHeader('D', 2, ORDER + "|11=B"));
    assertThat(connection.expectMessage("35=3", "371=11")).doesNotContain("373=");

    sendFields(addHeader('D', 3, ORDER.replace("1=1|", "1=3|")));
    connection.expectMessage("35=j", "380=0");

    sendFields(addHeader('q', 4, "1=1|11=M|530=7|60=" + NOW));
    connection.expectMessage("35=3", "373=11");
    assertThat(fixture.pipeline.calls).isEmpty();
  }

  @Test
  void changingTheVersionNeedsAReset() {
    connection.sendMessage('0', 2, "");
    connection.expectLogout("BeginString(8) must be FIX.4.2");

    fixture.reconnect(2).expectLogout("another BeginString(8)");
    fixture.logOn();
  }

  private void sendFields(String fields) {
    connection.sendText(frameFields("FIX.4.2", fields));
  }
}
