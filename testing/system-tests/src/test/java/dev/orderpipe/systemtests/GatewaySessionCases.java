package dev.orderpipe.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.systemtests.GatewayFixture.Credentials;
import dev.orderpipe.systemtests.GatewayFixture.GatewayProcess;
import java.net.SocketException;
import java.nio.file.Files;
import java.util.HexFormat;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The identity and the lifetime of connections. */
abstract class GatewaySessionCases extends GatewayCases {
  GatewaySessionCases(
      GatewayFixture fixture,
      GatewayProcess gateway,
      HttpTestClient treasury,
      FixTestClient trader) {
    super(fixture, gateway, treasury, trader);
  }

  @Test
  void aLogonWithTwoSendersGetsNoSession() throws Exception {
    RawFixClient.logOn(gateway, fixture.getTreasury()).close();
    try (RawFixClient client = new RawFixClient(gateway, "treasury")) {
      String logon =
          "35=A|49=trader|49=treasury|56=ORDERPIPE|34=0|43=Y|122=%1$s|52=%1$s|98=0|108=30|141=Y|554=%2$s"
              .formatted(RawFixClient.formatNow(), fixture.getTrader().password());
      client.sendText(RawFixClient.frameFields(logon) + client.formatOrder(61, "A"));
      assertThat(client.readMessage())
          .contains("|35=5|", "SenderCompID(49) appears more than once");
    }
    treasury.getJson("/v1/accounts/61/requests/A", 404);
  }

  @Test
  void aLogonWithAShortBodyLengthLeavesNoPasswordInTheLog() throws Exception {
    String password = fixture.getTreasury().password();
    try (RawFixClient client = new RawFixClient(gateway, "treasury")) {
      client.sendText(client.formatLogon(password).replaceFirst("\\|9=\\d+", "|9=20"));
      client.readMessage();
    }
    assertThat(gateway.awaitLogText("BodyLength"))
        .doesNotContain(password)
        .doesNotContainIgnoringCase(
            HexFormat.ofDelimiter(" ").formatHex(password.getBytes(UTF_8), 0, 8));
  }

  @Test
  void addingAndDeletingAClientNeedsNoRestart() throws Exception {
    Credentials temporary = fixture.addClient("temporary", "--accounts=62");
    try (RawFixClient fix = RawFixClient.logOn(gateway, temporary);
        HttpTestClient http = new HttpTestClient(gateway, temporary)) {
      http.getJson("/v1/accounts/62", 200);
      Files.delete(fixture.getClientFile(temporary));
      assertThat(fix.readMessage()).contains("|35=5|", "revoked");
      http.getJson("/v1/accounts/62", 401);
    }
    try (FixTestClient fix = new FixTestClient(gateway, temporary)) {
      assertThat(fix.awaitLogoutText()).contains("wrong Password(554)");
    }
  }

  @Test
  void anImmediateReconnectGetsAFreshSession() throws Exception {
    for (int round = 0; round < 20; round++) {
      try (RawFixClient client = RawFixClient.logOn(gateway, fixture.getTreasury())) {
        client.sendText(client.formatOrder(63, "first-" + round));
        String report = client.readMessage();
        int expectedNumber = 2;
        // An order of the previous connection is reported if its decision follows this Logon.
        for (; report.matches(".*\\|11=[0-9]+-[0-9]+\\|.*"); expectedNumber++) {
          report = client.readMessage();
        }
        expectedNumber += client.getTestRequestCount();
        assertThat(report).contains("|34=" + expectedNumber + "|", "|11=first-" + round + "|");
        StringBuilder orders = new StringBuilder();
        for (int index = 0; index < 1500; index++) {
          orders.append(client.formatOrder(63, round + "-" + index));
        }
        client.sendText(orders.toString());
      }
    }
  }

  @Test
  void aBurstBeyondTheWindowIsAnsweredInOrder() throws Exception {
    int orderCount = 40_000;
    try (RawFixClient client = RawFixClient.logOn(gateway, fixture.getTreasury())) {
      client.sendText(
          IntStream.range(0, orderCount)
              .mapToObj(index -> client.formatOrder(64, "A" + index))
              .collect(Collectors.joining()));
      for (int index = 0; index < orderCount; index++) {
        assertThat(client.readMessage()).contains("|11=A" + index + "|");
      }
    }
  }

  @Test
  void aClientThatNeverReadsIsDisconnectedWithOneLogLine() throws Exception {
    Credentials slow = fixture.addClient("never-reads", "--accounts=65");
    try (RawFixClient client = RawFixClient.logOn(gateway, slow)) {
      String fields = "112=" + "x".repeat(4000);
      assertThatThrownBy(
              () -> {
                for (int index = 0; index < 50_000; index++) {
                  client.sendText(client.formatMessage('1', fields));
                }
              })
          .isInstanceOf(SocketException.class);
    }
    assertThat(
            gateway.awaitLogText("bytes unread").lines().filter(line -> line.contains(slow.name())))
        .as("the logon and the disconnection")
        .hasSize(2);
  }

  @Test
  void aFencedGatewayLogsItsClientsOutAndIsNotRestarted() throws Exception {
    GatewayProcess first = fixture.startGateway(5);
    try (RawFixClient client = RawFixClient.logOn(first, fixture.getTreasury());
        var _ = fixture.startGateway(5, "--warm-up=1").process()) {
      assertThat(client.readMessage()).contains("|35=5|", "the gateway is stopping");
      first.process().awaitResult().assertExitCode(3);
    }
  }
}
