package dev.orderpipe.gateway.fix;

import static dev.orderpipe.gateway.fix.FixFixture.NOW;
import static dev.orderpipe.gateway.fix.FixFixture.ORDER;
import static dev.orderpipe.gateway.fix.TestConnection.addHeader;
import static dev.orderpipe.gateway.fix.TestConnection.frameFields;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.gateway.dispatch.RequestQuota;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The session rules of FIX within one connection. */
class FixSessionTest {
  private FixFixture fixture;
  private TestConnection connection;

  @BeforeEach
  void logOn(@TempDir Path directory) throws IOException {
    fixture = new FixFixture(directory);
    connection = fixture.logOn();
  }

  @Test
  void sendsAHeartbeatThenATestRequestThenALogout() {
    fixture.advanceTime(Duration.ofSeconds(29), connection);
    connection.expectNoMessage();
    fixture.advanceTime(Duration.ofSeconds(45), connection);
    connection.expectMessage("35=0", "34=2");
    connection.expectMessage("35=1", "34=3");
    connection.expectNoMessage();
    fixture.advanceTime(Duration.ofSeconds(1), connection);
    connection.expectLogout("TestRequest");
  }

  @Test
  void keepsASessionThatSendsHeartbeats() {
    for (int number = 2; number < 10; number++) {
      fixture.advanceTime(Duration.ofSeconds(30), connection);
      connection.sendMessage('0', number, "");
      connection.expectMessage("35=0", "34=" + number);
    }
  }

  @Test
  void requestsAGapOnceAndThenHandlesTheQueuedMessages() {
    connection.sendMessage('1', 4, "112=third");
    connection.sendMessage('1', 5, "112=fourth");
    connection.expectMessage("35=2", "7=2", "16=0");
    connection.expectNoMessage();
    connection.sendMessage('1', 2, "43=Y|122=" + NOW + "|112=first");
    connection.sendMessage('4', 3, "43=Y|123=Y|36=4");
    connection.sendMessage('1', 4, "43=Y|122=" + NOW + "|112=third");
    connection.expectMessage("112=first");
    connection.expectMessage("112=third");
    connection.expectMessage("112=fourth");
    assertNextNumber(6);
  }

  @Test
  void answersAResendRequestWithAGapFill() {
    assertNextNumber(2);
    assertNextNumber(3);
    connection.sendMessage('2', 4, "7=1|16=2");
    connection.expectMessage("35=4", "34=1", "43=Y", "123=Y", "36=3");
    connection.sendMessage('2', 9, "7=2|16=0");
    connection.expectMessage("35=4", "34=2", "36=4");
    connection.expectMessage("35=2", "34=4", "7=5");
  }

  @Test
  void aSequenceResetOnlyMovesForward() {
    connection.sendMessage('4', 99, "36=10");
    connection.sendMessage('4', 10, "36=5");
    connection.expectMessage("35=3", "371=36", "373=5");
    assertNextNumber(10);
  }

  @Test
  void aLogonWithTheResetFlagRestartsBothSequences() {
    assertNextNumber(2);
    connection.sendFields(fixture.formatLogon());
    connection.expectMessage("35=A", "34=1", "141=Y");
    assertNextNumber(2);
  }

  @ParameterizedTest
  @CsvSource({"0, 1, MsgSeqNum too low", "5, 2, logged out", "A, 2, further Logon"})
  void endsTheSession(char type, int number, String expectedText) {
    connection.sendMessage(type, number, "");
    connection.expectLogout(expectedText);
  }

  @Test
  void endsASessionWithAWrongClock() {
    connection.sendFields(addHeader('0', 2, "").replace("-12:00", "-12:03"));
    connection.expectMessage("35=3", "373=10");
    connection.expectLogout("clock");
  }

  @ParameterizedTest
  @CsvSource({
    "8=FIX.4.2|9=5|35=0|10=000|, BeginString(8)",
    "8=FIX.4.4|9=9000|35=0|34=2|, exceeds 8192"
  })
  void endsASessionWithInvalidFraming(String text, String expectedText) {
    connection.sendText(text);
    connection.expectLogout(expectedText);
  }

  @ParameterizedTest
  @CsvSource({"112=a, 112=b", "|9=6, |9=1", "|9=6, |9=8", "|9=, |9=-", "8=FIX, garbage"})
  void ignoresAGarbledMessage(String text, String replacement) {
    connection.sendText(frameFields(addHeader('1', 2, "112=a")).replace(text, replacement));
    assertNextNumber(2);
  }

  @Test
  void assemblesAMessageFromSingleBytes() {
    frameFields(addHeader('1', 2, "112=a"))
        .chars()
        .forEach(character -> connection.sendText(Character.toString(character)));
    connection.expectMessage("35=0", "112=a");
  }

  @ParameterizedTest
  @CsvSource({
    "11=A|, '', 11, 1",
    "40=2|, '', 40, 1",
    "55=IBM, 55=, 55, 4",
    "54=1, 54=Z, 54, 5",
    "60=202701, 60=202713, 60, 6",
    "38=10, 38=10|38=1000, 38, 13",
    "1=1|, 1=1|1=3|, 1, 13",
    "1=1|, 49=desk-b|1=3|, 49, 13",
    "1=1|, 43=Y|1=1|, 122, 1"
  })
  void rejectsAMalformedMessageAndContinues(String text, String replacement, int tag, int reason) {
    connection.sendMessage('D', 2, ORDER.replace(text, replacement));
    connection.expectMessage("35=3", "45=2", "372=D", "371=" + tag, "373=" + reason);
    assertThat(fixture.pipeline.calls).isEmpty();
    assertNextNumber(3);
  }

  @Test
  void anEndedSessionDrainsForTenMinutes() {
    connection.sendMessage('5', 2, "");
    fixture.advanceTime(Duration.ofMinutes(9), connection);
    assertThat(connection.protocol.isDraining()).isTrue();

    fixture.advanceTime(Duration.ofMinutes(1), connection);
    assertThat(connection.protocol.isDraining()).isFalse();
  }

  @Test
  void aRejectAndAReportReverseTheRoutingFields() {
    String route = "50=trader|57=risk|142=NY|115=firm|116=desk|";
    String[] expectedFields = {"57=trader", "50=risk", "143=NY", "128=firm", "129=desk"};
    connection.sendMessage('D', 2, route + ORDER.replace("54=1", "54=Z"));
    connection.expectMessage(expectedFields);
    connection.sendMessage('D', 3, route + ORDER);
    connection.sendMessage('D', 4, ORDER.replace("11=A", "11=B"));
    fixture.acceptRequests();

    connection.expectMessage(expectedFields);
    assertThat(connection.expectMessage("11=B")).doesNotContain("trader");
  }

  @Test
  void pausesAtTheQuotaAndTellsTheClient() {
    int number = 2;
    while (connection.protocol.isReading()) {
      connection.sendMessage('D', number++, ORDER + "|58=" + "x".repeat(3700));
    }
    connection.checkTimers();

    assertThat(fixture.pipeline.calls).hasSize(RequestQuota.MAX_UNITS_PER_SHARE / 8);
    connection.expectMessage("35=1", "112=overloaded: too many unanswered requests; input paused");
    fixture.acceptRequests();
    assertThat(connection.protocol.isReading()).isTrue();
  }

  @Test
  void disconnectsAClientThatNeverReads() {
    String fields = "112=" + "x".repeat(8000);
    for (int number = 2; number < 3000 && !connection.protocol.isFinished(); number++) {
      connection.sendMessage('1', number, fields);
    }
    assertThat(connection.protocol.isFinished()).isTrue();
    fixture.logOn();
  }

  private void assertNextNumber(int number) {
    connection.sendMessage('1', number, "112=probe");
    connection.expectMessage("35=0", "112=probe");
    connection.expectNoMessage();
  }
}
