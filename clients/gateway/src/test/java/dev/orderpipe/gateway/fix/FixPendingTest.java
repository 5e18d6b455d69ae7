package dev.orderpipe.gateway.fix;

import static dev.orderpipe.gateway.fix.FixFixture.NOW;
import static dev.orderpipe.gateway.fix.FixFixture.ORDER;
import static dev.orderpipe.gateway.fix.FixFixture.TODAY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.Request;
import dev.orderpipe.gateway.events.TestFeed;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.Side;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every pending report ends in a final one, without a resend. */
class FixPendingTest {
  private FixFixture fixture;
  private FakePipeline pipeline;
  private TestConnection connection;

  @BeforeEach
  void sendOrderInOutage(@TempDir Path directory) throws IOException {
    fixture = new FixFixture(directory);
    pipeline = fixture.pipeline;
    connection = fixture.logOn();
    connection.sendMessage('D', 2, "50=ada|" + ORDER);
    pipeline.refusal = Reason.UNAVAILABLE;
    pipeline.answerCall(TODAY, Reason.TIMEOUT, false);
    connection.expectMessage("150=A", "58=unknown: timeout");
  }

  @Test
  void pendingRequestsAreRepeatedInOrderAheadOfANewOne() {
    connection.sendMessage('F', 3, "1=1|11=C|41=A|55=IBM|54=1|60=" + NOW);
    connection.expectMessage("150=6", "58=refused: unavailable");
    fixture.advanceTime(Duration.ofSeconds(5), connection);
    connection.expectNoMessage();

    pipeline.refusal = null;
    connection.sendMessage('D', 4, ORDER.replace("11=A", "11=B"));
    assertThat(fixture.acceptRequests()).isEqualTo(3);
    connection.expectMessage("150=0", "11=A", "57=ada");
    connection.expectMessage("150=4", "11=C");
    connection.expectMessage("150=0", "11=B");
    assertThat(pipeline.rejections).isEmpty();
  }

  /** A session's thread learns late that the partition has returned. */
  @Test
  void aNewRequestDoesNotOvertakeThePendingOnesAtTheEndOfTheOutage() {
    pipeline.refusal = null;
    pipeline.unavailablePartition = 0;
    connection.sendMessage('F', 3, "1=1|11=C|41=A|55=IBM|54=1|60=" + NOW);
    assertThat(pipeline.calls).isEmpty();
    connection.expectMessage("150=6", "58=refused: unavailable");

    pipeline.unavailablePartition = -1;
    fixture.advanceTime(Duration.ofMillis(100));
    assertThat(fixture.acceptRequests()).isEqualTo(2);
    connection.expectMessage("150=0", "11=A");
    connection.expectMessage("150=4", "11=C");
  }

  @Test
  void aPendingRequestSurvivesAKillAndAReset() {
    fixture.restartGateway();
    pipeline.refusal = null;
    connection = fixture.logOn();
    pipeline.acceptCall();
    connection.expectMessage("150=0", "11=A", "57=ada");

    fixture.restartGateway();
    fixture.logOn();
    assertThat(pipeline.calls).isEmpty();
  }

  @Test
  void anOldOrderIsRepeatedOnlyForItsDecision() {
    fixture.epochOffset = Duration.ofSeconds(31);
    pipeline.refusal = null;
    fixture.advanceTime(Duration.ofMillis(100));
    assertThat(pipeline.calls.element().isExpired()).isTrue();

    pipeline.answerCall(TODAY, Reason.REQUEST_EXPIRED, false);
    connection.expectMessage("150=8", "39=8", "11=A", "103=8", "58=request_expired");
  }

  @Test
  void theEventOfAPendingOrderIsItsFinalReport() throws IOException {
    fixture.feed.passSequence(6);
    Request order = new Request().setOrder(1, "A", "IBM", Side.BUY, 10, 25_000);
    fixture.feed.applyRequest(
        order.setClient("desk-a").setTradingDay(TODAY), Reason.OK, TestFeed.GATEWAY_ID);
    fixture.runApplication();
    connection.expectMessage("150=0", "11=A", "57=ada");

    pipeline.refusal = null;
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(pipeline.calls).isEmpty();
    connection.expectNoMessage();
  }
}
