package dev.orderpipe.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.gateway.dispatch.Answer;
import dev.orderpipe.protocol.Reason;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.ExecType;
import quickfix.field.Text;
import quickfix.fix44.NewOrderSingle;
import quickfix.fix44.OrderCancelRequest;

class FixReportsTest {
  static Stream<Reason> listReasonsWithoutDecision() {
    return Stream.of(Reason.values()).filter(reason -> !reason.outcome().isDecision());
  }

  @ParameterizedTest
  @MethodSource("listReasonsWithoutDecision")
  void reportsAnUndecidedRequestAsPending(Reason reason) throws FieldNotFound {
    Answer answer = new Answer.Undecided(reason.outcome(), reason.toString());
    Message order = FixReports.reportAnswer(new FixRequest(new NewOrderSingle()), 1, answer);
    Message cancel = FixReports.reportAnswer(new FixRequest(new OrderCancelRequest()), 1, answer);
    assertThat(order.getChar(ExecType.FIELD)).isEqualTo(ExecType.PENDING_NEW);
    assertThat(cancel.getChar(ExecType.FIELD)).isEqualTo(ExecType.PENDING_CANCEL);
    assertThat(order.getString(Text.FIELD)).isEqualTo(reason.outcome() + ": " + reason);
  }
}
