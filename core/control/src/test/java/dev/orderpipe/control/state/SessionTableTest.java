package dev.orderpipe.control.state;

import static dev.orderpipe.control.state.SessionTable.NO_SESSION;
import static dev.orderpipe.protocol.auth.Principals.OPERATOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.control.state.ControlRecord.SessionOpened;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.auth.Principals;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SessionTableTest {
  private static final int GATEWAY = 5;

  private final SessionTable table = new SessionTable();
  private long sequence;

  @Test
  void opensGatewaySessionByCompareAndSet() {
    assertThat(openSession(GATEWAY, 0, 100)).isEqualTo(GATEWAY);
    assertThat(openSession(GATEWAY, 0, 200)).as("outdated number").isEqualTo(NO_SESSION);
    assertThat(openSession(GATEWAY, 1, 100)).as("own nonce").isEqualTo(NO_SESSION);

    table.setNextRequestNumber(GATEWAY, 1);
    assertThat(openSession(GATEWAY, 1, 200)).isEqualTo(GATEWAY);
    assertThat(table.getNextRequestNumber(GATEWAY)).isZero();
  }

  @Test
  void ignoresReplayedOpenAfterClose() {
    table.closeSession(openSession(GATEWAY, 0, 100), ++sequence);
    table.closeSession(openSession(OPERATOR, 2, 200), ++sequence);

    assertThat(openSession(GATEWAY, 0, 100)).isEqualTo(NO_SESSION);
    assertThat(openSession(OPERATOR, 2, 200)).isEqualTo(NO_SESSION);
  }

  @Test
  void neverFencesOperatorSessions() {
    int[] ids =
        IntStream.rangeClosed(1, Sessions.OPERATOR_COUNT)
            .map(nonce -> openSession(OPERATOR, 0, nonce))
            .toArray();

    assertThat(ids).doesNotHaveDuplicates().doesNotContain(NO_SESSION);
    assertThat(openSession(OPERATOR, sequence, -1)).as("exhausted pool").isEqualTo(NO_SESSION);
  }

  @Test
  void ignoresReplayedOperatorOpenAfterItsIdWasReused() {
    for (int nonce = 1; nonce <= Sessions.OPERATOR_COUNT + 1; nonce++) {
      table.closeSession(openSession(OPERATOR, sequence, nonce), ++sequence);
    }

    assertThat(table.findOperatorSession(Principals.OPERATOR, 1)).isEqualTo(NO_SESSION);
    assertThat(openSession(OPERATOR, 0, 1)).isEqualTo(NO_SESSION);
  }

  private int openSession(int principal, long expectedNumber, long nonce) {
    int id = table.selectSessionToOpen(principal, expectedNumber, nonce);
    if (id != NO_SESSION) {
      table.openSession(
          new SessionOpened(
              id,
              ++sequence,
              /* gatewayEpoch= */ 0,
              nonce,
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 1)),
          /* timestampMicros= */ 1);
    }
    return id;
  }
}
