package dev.orderpipe.workload.replay;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.workload.history.Answer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ResultWriterTest {
  @Test
  void writesInRowOrderWithASequenceOnlyForDecisions() throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (ResultWriter writer = new ResultWriter(output, /* arriveInRowOrder= */ false)) {
      writeResult(writer, 3, new Answer().setResult(Reason.TIMEOUT, 0, false, false));
      writeResult(writer, 1, new Answer().setResult(Reason.OK, 21, true, false));
      writeResult(writer, 2, new Answer().setRefusal(Reason.UNAVAILABLE));
    }

    assertThat(output.toString(US_ASCII))
        .isEqualTo(
            """
            row,outcome,reason,partition,sequence,duplicate,latency_us,trading_day
            1,accepted,ok,0,21,true,812,20270110
            2,refused,unavailable,0,,false,812,0
            3,unknown,timeout,0,,false,812,20270110
            """);
  }

  private static void writeResult(ResultWriter writer, long rowNumber, Answer answer)
      throws IOException {
    SpooledRow row = new SpooledRow();
    row.rowNumber = rowNumber;
    row.timeMicros = 100;
    row.tradingDay = answer.getReason() == Reason.UNAVAILABLE ? 0 : 20270110;
    writer.writeResult(row, 0, answer.setTimeNs(912_000));
  }
}
