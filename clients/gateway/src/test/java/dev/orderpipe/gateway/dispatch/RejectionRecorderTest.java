package dev.orderpipe.gateway.dispatch;

import static dev.orderpipe.gateway.dispatch.RejectionRecorder.INTERVAL_NS;
import static dev.orderpipe.gateway.dispatch.RejectionRecorder.MAX_QUEUED_PER_CLIENT;
import static dev.orderpipe.gateway.dispatch.RejectionRecorder.MAX_ROWS_PER_INTERVAL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.GatewayRejection;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.FieldList;
import dev.orderpipe.io.system.SystemClock;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.OrderCapacity;
import dev.orderpipe.protocol.record.Side;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RejectionRecorderTest {
  private final List<String> loggedRecords = new ArrayList<>();
  private final RejectionRecorder recorder =
      new RejectionRecorder(this::submitRequest, new SystemClock());
  private Reason refusal;
  private Reason answer = Reason.GATEWAY_REJECTED;
  private long nowNs;

  @Test
  void aFloodIsCountedAndDelaysNoOtherClient() {
    for (int index = 0; index < MAX_QUEUED_PER_CLIENT + 77; index++) {
      addRejection("flooder");
    }
    addRejection("bystander");

    recorder.submitRows(0);
    recorder.submitRows(INTERVAL_NS - 1);
    assertThat(loggedRecords)
        .hasSize(MAX_ROWS_PER_INTERVAL)
        .element(1)
        .asString()
        .contains("bystander");

    submitAllRows();
    assertThat(loggedRecords)
        .hasSize(MAX_QUEUED_PER_CLIENT + 2)
        .filteredOn(text -> text.contains("omitted: 77 further"))
        .hasSize(1);
    assertThat(recorder.getOmittedTotal()).isEqualTo(77);
  }

  @Test
  void aRowOutlastsAnOutage() {
    addRejection("desk");
    refusal = Reason.UNAVAILABLE;
    recorder.submitRows(nowNs);
    refusal = null;
    answer = Reason.UNAVAILABLE;
    recorder.submitRows(nowNs += INTERVAL_NS);
    answer = Reason.GATEWAY_REJECTED;

    submitAllRows();
    assertThat(loggedRecords).hasSize(1);
  }

  private void addRejection(String client) {
    recorder.addRejection(
        new GatewayRejection(
            false,
            1,
            "A",
            "X",
            Side.BUY,
            1,
            1,
            0,
            "",
            OrderCapacity.UNSPECIFIED,
            client,
            "x".repeat(8000)));
  }

  private void submitAllRows() {
    while (recorder.hasPendingRows()) {
      nowNs += INTERVAL_NS;
      recorder.submitRows(nowNs);
    }
  }

  private Reason submitRequest(Request request, Pipeline.Listener listener) {
    if (refusal == null) {
      if (answer == Reason.GATEWAY_REJECTED) {
        loggedRecords.add(FieldList.encodeRecord(() -> request).orElseThrow());
      }
      listener.onResult(Result.create(answer, 0, 0, 1, /* duplicate= */ false));
    }
    return refusal;
  }
}
