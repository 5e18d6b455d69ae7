package dev.orderpipe.gateway.fix;

import static dev.orderpipe.gateway.fix.FixFixture.NOW;
import static dev.orderpipe.gateway.fix.FixFixture.ORDER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.gateway.fix.store.SessionStore;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session across connections, and across restarts of the gateway. */
class FixRecoveryTest {
  private static final String RESEND_FLAGS = "43=Y|122=" + NOW + "|";

  private FixFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path directory) throws IOException {
    fixture = new FixFixture(directory);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesTheReportsOfADisconnectedClientAndResendsThem(boolean restartsGateway) {
    TestConnection first = fixture.logOn();
    first.sendMessage('D', 2, "50=trader|" + ORDER);
    first.protocol.onDisconnect("closed");
    fixture.acceptRequests();
    if (restartsGateway) {
      fixture.restartGateway();
    }

    TestConnection second = fixture.reconnect(3);
    assertThat(second.expectMessage("35=A", "34=3")).doesNotContain("141=");
    second.sendMessage('2', 4, "7=1|16=0");

    second.expectMessage("35=4", "34=1", "123=Y", "36=2");
    second.expectMessage("35=8", "34=2", "43=Y", "122=" + NOW, "57=trader", "11=A", "150=0");
    second.expectMessage("35=4", "34=3", "123=Y", "36=4");
    second.expectNoMessage();
  }

  @Test
  void aReconnectGetsTheReportOfAnEarlierConnectionsRequest() {
    TestConnection first = fixture.logOn();
    first.sendMessage('D', 2, ORDER);
    first.protocol.onDisconnect("closed");
    TestConnection second = fixture.reconnect(3);
    fixture.acceptRequests();

    second.expectMessage("35=A", "34=2");
    second.expectMessage("35=8", "34=3", "11=A");
    second.expectNoMessage();
  }

  @Test
  void aRestartAsksForEveryRequestThatWasNotAnswered() {
    TestConnection first = fixture.logOn();
    first.sendMessage('D', 2, ORDER);
    fixture.acceptRequests();
    first.sendMessage('D', 3, ORDER.replace("11=A", "11=B"));
    first.sendMessage('1', 4, "112=answered");
    fixture.restartGateway();

    TestConnection second = fixture.reconnect(5);
    second.expectMessage("35=A", "34=4");
    second.expectMessage("35=2", "7=3", "16=0");
    second.sendMessage('D', 3, RESEND_FLAGS + ORDER.replace("11=A", "11=B"));
    second.sendMessage('4', 4, RESEND_FLAGS + "123=Y|36=6");
    second.sendMessage('1', 6, "112=probe");

    assertThat(fixture.pipeline.calls.element().recordText()).contains("B");
    second.expectMessage("35=0", "112=probe");
  }

  @Test
  void asksOnceForAGapOfAnySize() {
    fixture.logOn().protocol.onDisconnect("closed");
    TestConnection connection = fixture.reconnect(100_000);
    connection.sendMessage('0', 100_001, "");

    connection.expectMessage("35=A");
    connection.expectMessage("35=2", "7=2", "16=0");
    connection.expectNoMessage();
  }

  @Test
  void aLogoutTakesOneNumberInEachDirection() {
    fixture.logOn().sendMessage('5', 2, "");
    fixture.restartGateway();
    TestConnection connection = fixture.reconnect(3);

    connection.expectMessage("35=A", "34=3");
    connection.expectNoMessage();
  }

  @Test
  void refusesALowNumberButTakesNumberOneAsAReset() {
    fixture.logOn().sendMessage('5', 2, "");
    fixture.reconnect(2).expectLogout("too low, expecting 3 but received 2");
    fixture.reconnect(1).expectMessage("35=A", "34=1");
  }

  @Test
  void resendsAsFastAsTheClientReadsAndBeforeLaterMessages() {
    int orderCount = 2000;
    TestConnection connection = storeReports(orderCount);
    connection.sendMessage('2', orderCount + 3, "7=2|16=" + (orderCount + 1));
    connection.sendMessage('1', orderCount + 4, "112=later");

    for (int index = 0; index < orderCount; index++) {
      connection.expectMessage("34=" + (index + 2), "43=Y", "11=A" + index);
    }
    connection.expectMessage("112=later");
  }

  @Test
  void tellsTheClientWhichMessagesAreNoLongerStored() {
    fixture.storeBytes = SessionStore.CHUNK_BYTES;
    TestConnection connection = storeReports(1000);
    connection.sendMessage('2', 1003, "7=2|16=10");

    connection.expectMessage("35=4", "34=2", "36=11");
    assertThat(connection.expectMessage("35=B")).contains("2 to 10 are no longer stored");
  }

  @Test
  void aCrashOfTheMachineSkipsTheNumbersThatMayHaveBeenUsed() {
    storeReports(1);
    fixture.machineCrashCount++;
    fixture.restartGateway();
    TestConnection connection = fixture.reconnect(4);
    connection.sendMessage('2', 5, "7=4|16=0");

    connection.expectMessage("35=A", "34=" + (4 + (1 << 24)));
    connection.expectMessage("35=4", "34=4", "36=" + (5 + (1 << 24)));
    connection.expectMessage("35=B", "148=Reports may be missing");
  }

  /** Returns the client's next connection, after its Logon. */
  private TestConnection storeReports(int orderCount) {
    TestConnection first = fixture.logOn();
    for (int index = 0; index < orderCount; index++) {
      first.sendMessage('D', index + 2, ORDER.replace("11=A", "11=A" + index));
    }
    first.protocol.onDisconnect("closed");
    fixture.acceptRequests();
    TestConnection second = fixture.reconnect(orderCount + 2);
    second.expectMessage("35=A", "34=" + (orderCount + 2));
    return second;
  }
}
