package dev.orderpipe.stages;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.AccountStateDecoder;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.CancelDecisions;
import dev.orderpipe.protocol.record.ControlStateDecoder;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.OrderStateDecoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.StageOutputs;
import dev.orderpipe.stages.order.OrderStateMachine;
import dev.orderpipe.stages.reply.ReplyStateMachine;
import dev.orderpipe.stages.risk.RiskStateMachine;
import dev.orderpipe.storage.StorageSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** The three state machines, each of which applies the output of the one before. */
public final class StageChain implements AutoCloseable {
  private final StageHost order;
  private final StageHost risk;
  private final StageHost reply;
  private final List<StageHost> stages;
  private BatchReader riskOutput = new BatchReader();

  public StageChain(StorageSettings settings) throws IOException {
    this(
        settings,
        (environment, store, files) -> OrderStateMachine.load(environment, store, settings, files));
  }

  public StageChain(StorageSettings settings, StageHost.Loader orderLoader) throws IOException {
    order = new StageHost(orderLoader);
    risk =
        new StageHost(
            (environment, store, files) ->
                RiskStateMachine.load(environment, store, files).machine());
    reply =
        new StageHost(
            (environment, store, files) ->
                ReplyStateMachine.load(environment, store, settings, files));
    stages = List.of(order, risk, reply);
  }

  /** Applies one batch, and returns the reply stage's output. */
  public BatchReader applyRecords(List<LoggedRecord> records) throws IOException {
    BatchReader orderOutput = order.applyRecords(records);
    assertFitsReservedBytes(orderOutput, records);
    riskOutput = risk.applyBatch(orderOutput);
    assertFitsReservedBytes(riskOutput, records);
    return reply.applyBatch(riskOutput);
  }

  /** Returns the reason of the reply to {@code record}, followed by ", duplicate" for a retry. */
  public String decideRecord(LoggedRecord record) {
    try {
      BatchReader output = applyRecords(List.of(record));
      output.next();
      return Reason.fromCode(StageOutputs.getReplyReason(output))
          + (StageOutputs.getOriginalSequence(output) != 0 ? ", duplicate" : "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns balance, exposure, filled exposure and open order count. */
  public List<Long> queryAccount(long account) {
    AccountStateDecoder state = queryAccountState(account);
    return List.of(
        state.balance(), state.exposure(), state.filledExposure(), (long) state.openOrderCount());
  }

  public AccountStateDecoder queryAccountState(long account) {
    assertThat(decideRecord(LoggedRecord.createAccountQuery(account))).isEqualTo("ok");
    return new AccountStateDecoder()
        .wrap(riskOutput.getBuffer(), riskOutput.getBodyOffset(), riskOutput.getBodyLength(), 0);
  }

  /** Returns the status, open quantity and filled quantity by the risk stage, or a rejection. */
  public String queryOrder(int day, long account, String orderId) {
    String reason =
        decideRecord(
            LoggedRecord.createDecisionQuery(day, account, orderId)
                .withType(RecordType.ORDER_STATUS_QUERY));
    OrderStateDecoder state = decodeOrderState();
    return reason.equals("ok")
        ? "%s %d %d"
            .formatted(
                OrderStatus.fromCode(state.status()), state.openQuantity(), state.filledQuantity())
        : reason;
  }

  /** Returns a reader that is on the risk stage's last output record. */
  public BatchReader getRiskOutput() {
    return riskOutput;
  }

  /** Returns the symbol that the last {@link #queryOrder} has found. */
  public String getQueriedSymbol() {
    return decodeOrderState().symbol();
  }

  private OrderStateDecoder decodeOrderState() {
    return new OrderStateDecoder()
        .wrap(
            riskOutput.getBuffer(), riskOutput.getBodyOffset(), OrderStateDecoder.BLOCK_LENGTH, 0);
  }

  /**
   * Returns the order's day, filled quantity and value that the acceptance of {@code cancel} has,
   * if any.
   */
  public List<Long> cancelOrder(LoggedRecord cancel) {
    assertThat(decideRecord(cancel)).isEqualTo("ok");
    return riskOutput.getBodyLength() == RecordType.DECISION.getBlockLength()
        ? List.of()
        : List.of(
            (long)
                CancelDecisions.getOrderEpochDay(
                    riskOutput.getBuffer(), riskOutput.getBodyOffset()),
            CancelDecisions.getFilledQuantity(riskOutput.getBuffer(), riskOutput.getBodyOffset()),
            CancelDecisions.getFilledValue(riskOutput.getBuffer(), riskOutput.getBodyOffset()));
  }

  /** Returns scope, target or client, switch and maximum quantity of each control. */
  public List<String> listControls() {
    List<String> controls = new ArrayList<>();
    ControlStateDecoder state = new ControlStateDecoder();
    for (long cursor = 0;
        decideRecord(LoggedRecord.createControlQuery(cursor)).equals("ok");
        cursor = state.nextCursor()) {
      state.wrap(
          riskOutput.getBuffer(), riskOutput.getBodyOffset(), ControlStateDecoder.BLOCK_LENGTH, 0);
      controls.add(
          "%s %s %d %d"
              .formatted(
                  state.scope(),
                  state.scope() == KillScope.CLIENT ? state.client() : state.target(),
                  state.engaged(),
                  state.maxQuantity()));
    }
    return controls;
  }

  public void reloadFromSnapshots() throws IOException {
    for (StageHost stage : stages) {
      stage.reloadFromSnapshot();
    }
  }

  public StageHost getStage(Role role) {
    return switch (role) {
      case ORDER -> order;
      case RISK -> risk;
      case REPLY -> reply;
      case SEQUENCER -> throw new IllegalArgumentException("role is not a stage");
    };
  }

  public List<Long> listDigests() {
    return stages.stream().map(StageHost::getStageDigest).toList();
  }

  @Override
  public void close() {
    stages.forEach(StageHost::close);
  }

  private static void assertFitsReservedBytes(BatchReader output, List<LoggedRecord> records) {
    for (LoggedRecord record : records) {
      output.next();
      assertThat(output.getBodyLength())
          .isLessThanOrEqualTo(
              Math.max(record.length(), RecordType.fromCode(record.type()).getMaxOutputBytes()));
    }
  }
}
