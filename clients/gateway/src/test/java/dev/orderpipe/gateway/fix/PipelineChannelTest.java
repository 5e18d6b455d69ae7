package dev.orderpipe.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.FieldList;
import dev.orderpipe.gateway.dispatch.PipelineChannel;
import dev.orderpipe.protocol.Reason;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PipelineChannelTest {
  private final FakePipeline cluster = new FakePipeline();
  private final PipelineChannel channel = new PipelineChannel(cluster, () -> {}, () -> {});
  private final List<String> results = new ArrayList<>();

  @Test
  void passesCopiesInOrderWithTheHistoryOfTheirDecision() {
    Request request = new Request();
    channel.submitRequest(
        request.setDeposit(1, "D", 5).setTradingDay(FixFixture.TODAY), this::addResult);
    String expectedRecord = FieldList.encodeRecord(() -> request).orElseThrow();
    channel.submitRequest(request.setCancel(2, "a-longer-id", "A"), this::addResult);
    assertThat(channel.forwardRequests()).isEqualTo(2);
    assertThat(cluster.calls.element().recordText()).isEqualTo(expectedRecord);

    cluster.acceptCall();
    cluster.historyId = 1;
    cluster.answerCall(Request.UNDATED, Reason.UNKNOWN_ORDER, /* isDuplicate= */ true);
    cluster.refusal = Reason.OVERLOADED;
    channel.submitRequest(request, this::addResult);
    channel.forwardRequests();
    channel.deliverResults();

    assertThat(results)
        .containsExactly("ok 171 false", "unknown_order 1 true", "overloaded 1 false");
  }

  private void addResult(Result result) {
    results.add(
        result.getReason() + " " + channel.getHistoryId(result) + " " + result.isDuplicate());
  }
}
