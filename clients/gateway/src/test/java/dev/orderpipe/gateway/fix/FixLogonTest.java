package dev.orderpipe.gateway.fix;

import static dev.orderpipe.gateway.fix.FixFixture.ORDER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.gateway.net.Endpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FixLogonTest {
  @TempDir private Path directory;
  private FixFixture fixture;

  @BeforeEach
  void createFixture() throws IOException {
    fixture = new FixFixture(directory);
  }

  @ParameterizedTest
  @CsvSource({
    "49=desk-a, 49=desk-a|49=desk-b, SenderCompID(49) appears more than once",
    "49=desk-a, 49=desk-b, wrong Password(554)",
    "49=desk-a, 49=../clients/desk-a, wrong Password(554)",
    "554=, 554=x, wrong Password(554)",
    "554=, 553=, wrong Password(554)",
    "56=ORDERPIPE, 56=OTHER, TargetCompID(56)",
    "34=1, 34=2, MsgSeqNum(34)",
    "34=1, 34=0, MsgSeqNum(34)",
    "34=1, 34=18446744073709551617, MsgSeqNum(34)",
    "35=A, 35=D, MsgType(35)",
    "98=0, 98=1, EncryptMethod(98)",
    "108=30, 108=0, HeartBtInt(108)",
    "108=30, 108=-1, HeartBtInt(108)",
    "108=30, 108=1000, HeartBtInt(108)",
    "108=30, 108=, HeartBtInt(108)",
    "-12:00, -07:00, the gateway's clock"
  })
  void rejectsAnInvalidLogon(String field, String replacement, String expectedText) {
    TestConnection connection = fixture.openConnection();
    connection.sendFields(fixture.formatLogon().replace(field, replacement));
    connection.sendMessage('D', 2, ORDER);
    connection.expectLogout(expectedText);
    assertThat(fixture.pipeline.calls).isEmpty();
  }

  @Test
  void skipsDataFieldsThatContainTheDelimiter() {
    TestConnection connection = fixture.openConnection();
    connection.sendFields(fixture.formatLogon() + "|95=11|96=x|49=desk-b");
    connection.expectMessage("35=A", "56=desk-a");
  }

  @Test
  void endsASessionThatNamesAnotherSender() {
    TestConnection connection = fixture.logOn();
    connection.sendFields(TestConnection.addHeader('D', 2, ORDER).replace("desk-a", "desk-b"));
    connection.expectMessage("35=3", "373=9");
    connection.expectLogout("SenderCompID(49) must be desk-a");
    assertThat(fixture.pipeline.calls).isEmpty();
  }

  @Test
  void refusesASecondConnectionAndKeepsTheFirst() {
    TestConnection first = fixture.logOn();
    TestConnection second = fixture.openConnection();
    second.sendFields(fixture.formatLogon());
    fixture.advanceTime(Duration.ofSeconds(2), first, second);
    second.expectLogout("already logged on");
    first.sendMessage('D', 2, ORDER);
    assertThat(fixture.pipeline.calls.remove().recordText()).contains("desk-a");
  }

  @Test
  void aLogonWaitsForTheOldConnectionAndGetsNoneOfItsReports() {
    TestConnection first = fixture.logOn();
    first.sendMessage('D', 2, ORDER);
    TestConnection second = fixture.openConnection();
    second.sendFields(fixture.formatLogon());
    first.protocol.onDisconnect("closed");
    second.checkTimers();
    fixture.pipeline.acceptCall();
    second.expectMessage("35=A", "34=1");
    second.expectNoMessage();
  }

  @Test
  void appliesChangesOfTheClientFileToAnOpenSession() throws IOException {
    TestConnection connection = fixture.logOn();
    Path file = directory.resolve("clients/desk-a.json");
    Files.writeString(file, Files.readString(file).replace("1-2", "2"));
    fixture.reloadClients();
    connection.checkTimers();
    connection.sendMessage('D', 2, ORDER);
    assertThat(connection.expectMessage("35=j", "380=6", "379=A"))
        .contains("may not use account 1", "no decision");
    assertThat(fixture.pipeline.calls).isEmpty();

    Files.delete(file);
    fixture.reloadClients();
    connection.checkTimers();
    connection.expectLogout("revoked");
  }

  @Test
  void closesAConnectionWithoutALogon() {
    TestConnection connection = fixture.openConnection();
    fixture.advanceTime(Endpoint.READ_TIMEOUT, connection);
    assertThat(connection.protocol.isFinished()).isTrue();
  }
}
