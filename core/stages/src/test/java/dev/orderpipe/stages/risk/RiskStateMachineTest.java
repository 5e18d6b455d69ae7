package dev.orderpipe.stages.risk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Partitions;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.ScratchAccounts;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.AccountQueryEncoder;
import dev.orderpipe.protocol.record.AccountStateDecoder;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.ConfigureEncoder;
import dev.orderpipe.protocol.record.DecisionEncoder;
import dev.orderpipe.protocol.record.EndOfDayEncoder;
import dev.orderpipe.protocol.record.KillScope;
import dev.orderpipe.protocol.record.KillSwitchEncoder;
import dev.orderpipe.protocol.record.NewCancelEncoder;
import dev.orderpipe.protocol.record.NewDepositEncoder;
import dev.orderpipe.protocol.record.NewOrderEncoder;
import dev.orderpipe.protocol.record.OrderLimitEncoder;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.simulatedio.Simulation;
import dev.orderpipe.stages.SingleRecordBatch;
import dev.orderpipe.storage.FileStore;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RiskStateMachineTest {
  private static final int MAX_OPEN_ORDERS = 3;

  private final Simulation simulation = new Simulation(1);
  private final StateMachine machine =
      RiskStateMachine.load(
              simulation.createProcess("risk"), new FileStore(simulation.createDisk()), List.of())
          .machine();
  private final Buffer body = new Buffer(BatchLayout.MAX_BODY_BYTES);
  private long sequence;
  private int sessionId = 1;

  RiskStateMachineTest() throws IOException {
    configurePartition(0, 1);
  }

  @ParameterizedTest
  @CsvSource(
      useHeadersInDisplayName = true,
      textBlock =
          """
          balance,             quantity,            price,      reason,             exposure
          100,                 10,                  10,         OK,                 100
          99,                  10,                  10,         INSUFFICIENT_FUNDS, 0
          9223372036854775807, 9223372036854775807, 1,          OK,                 9223372036854775807
          9223372036854775807, 4611686018427387904, 2,          OVERFLOW,           0
          9223372036854775807, 4294967296,          4294967297, OVERFLOW,           0
          """)
  void decidesOrder(long balance, long quantity, long price, Reason reason, long exposure) {
    applyDeposit(1, balance);
    assertThat(applyOrder(1, quantity, price)).isEqualTo(reason);
    assertThat(queryAccount(1)).containsExactly(balance, exposure, exposure == 0 ? 0L : 1L);
  }

  @Test
  void rejectsDepositOnlyIfTheBalanceOverflows() {
    applyDeposit(1, Long.MAX_VALUE - 1);
    assertThat(applyDeposit(1, 2)).isEqualTo(Reason.OVERFLOW);
    assertThat(applyDeposit(1, 1)).isEqualTo(Reason.OK);
  }

  @Test
  void cancelReleasesOnlyAnOpenOrderOfItsAccount() {
    applyDeposit(1, 100);
    applyOrder(1, 1, 60);
    long orderSequence = sequence;
    assertThat(applyOrder(1, 1, 41)).isEqualTo(Reason.INSUFFICIENT_FUNDS);
    assertThat(applyCancel(1, sequence)).isEqualTo(Reason.UNKNOWN_ORDER);
    assertThat(applyCancel(1, 0)).isEqualTo(Reason.UNKNOWN_ORDER);
    assertThat(applyCancel(2, orderSequence)).isEqualTo(Reason.UNKNOWN_ORDER);
    assertThat(applyCancel(1, orderSequence)).isEqualTo(Reason.OK);
    assertThat(applyCancel(1, orderSequence)).isEqualTo(Reason.UNKNOWN_ORDER);
    assertThat(queryAccount(1)).containsExactly(100L, 0L, 0L);
  }

  @Test
  void knowsOnlyTheConfiguredAccountsOfItsPartition() {
    configurePartition(1, 2);
    for (long account = -1; account <= 110; account++) {
      boolean exists = account >= 1 && account <= 100 && Partitions.getPartition(account, 2) == 1;
      assertThat(applyDeposit(account, 1)).isEqualTo(exists ? Reason.OK : Reason.UNKNOWN_ACCOUNT);
    }
    assertThat(applyOrder(101, 1, 1)).isEqualTo(Reason.UNKNOWN_ACCOUNT);
    assertThat(applyCancel(0, 0)).isEqualTo(Reason.UNKNOWN_ACCOUNT);
  }

  @Test
  void rejectsScratchAccountsInGatewaySessions() {
    assertThat(applyDeposit(ScratchAccounts.FIRST, 1)).isEqualTo(Reason.UNKNOWN_ACCOUNT);
    assertThat(applyOrder(ScratchAccounts.FIRST, 1, 1)).isEqualTo(Reason.UNKNOWN_ACCOUNT);
    assertThat(applyCancel(ScratchAccounts.FIRST, sequence)).isEqualTo(Reason.UNKNOWN_ACCOUNT);
  }

  @Test
  void knowsNoNegativeAccountButTheScratchAccountsInOperatorSessions() {
    sessionId = Sessions.FIRST_OPERATOR;
    assertThat(applyDeposit(ScratchAccounts.FIRST, 1)).isEqualTo(Reason.OK);
    assertThat(applyDeposit(ScratchAccounts.UNKNOWN - 1, 1)).isEqualTo(Reason.OK);
    for (long account :
        new long[] {Long.MIN_VALUE, ScratchAccounts.FIRST - 1, ScratchAccounts.UNKNOWN}) {
      assertThat(applyDeposit(account, 1)).isEqualTo(Reason.UNKNOWN_ACCOUNT);
    }
  }

  @Test
  void endOfDayExpiresOrdersAndKeepsBalances() {
    applyDeposit(1, 100);
    for (int i = 0; i < MAX_OPEN_ORDERS; i++) {
      applyOrder(1, 1, 10);
    }
    long orderSequence = sequence;
    assertThat(applyOrder(1, 1, 10)).isEqualTo(Reason.TOO_MANY_OPEN_ORDERS);
    applyRecord(EndOfDayEncoder.TEMPLATE_ID);
    assertThat(queryAccount(1)).containsExactly(100L, 0L, 0L);
    assertThat(applyCancel(1, orderSequence)).isEqualTo(Reason.UNKNOWN_ORDER);
    assertThat(applyOrder(1, 1, 100)).isEqualTo(Reason.OK);
  }

  @ParameterizedTest
  @CsvSource({"FIRM, 0, KILL_SWITCH", "GATEWAY, 1, OK", "ACCOUNT, 1, OK"})
  void killSwitchBlocksOrdersAndNeverCancels(KillScope scope, long target, Reason otherReason) {
    applyDeposit(1, 100);
    applyOrder(1, 1, 1);
    long orderSequence = sequence;
    applyKillSwitch(scope, target, 1);
    assertThat(applyOrder(1, 1, 1)).isEqualTo(Reason.KILL_SWITCH);
    assertThat(applyCancel(1, orderSequence)).isEqualTo(Reason.OK);
    sessionId = 2;
    assertThat(applyDeposit(2, 100)).isEqualTo(Reason.OK);
    assertThat(applyOrder(2, 1, 1)).isEqualTo(otherReason);
    sessionId = 1;
    applyKillSwitch(scope, target, 0);
    assertThat(applyOrder(1, 1, 1)).isEqualTo(Reason.OK);
  }

  @Test
  void accountLimitOverridesTheFirmDefault() {
    applyDeposit(1, 10_000);
    applyDeposit(2, 10_000);
    applyOrderLimit(0, 10, 100);
    applyOrderLimit(2, 20, 0);
    assertThat(applyOrder(1, 10, 10)).isEqualTo(Reason.OK);
    assertThat(applyOrder(1, 11, 1)).isEqualTo(Reason.QUANTITY_LIMIT);
    assertThat(applyOrder(2, 20, 5)).isEqualTo(Reason.OK);
    assertThat(applyOrder(2, 20, 6)).isEqualTo(Reason.VALUE_LIMIT);
  }

  private void configurePartition(int partition, int partitionCount) {
    new ConfigureEncoder()
        .wrap(body, 0)
        .partition(partition)
        .partitionCount(partitionCount)
        .accountCount(100)
        .maxOpenOrders(MAX_OPEN_ORDERS);
    applyRecord(ConfigureEncoder.TEMPLATE_ID);
  }

  private void applyKillSwitch(KillScope scope, long target, int engaged) {
    new KillSwitchEncoder().wrap(body, 0).scope(scope).target(target).engaged((byte) engaged);
    assertThat(decideRecord(KillSwitchEncoder.TEMPLATE_ID)).isEqualTo(Reason.OK);
  }

  private void applyOrderLimit(long account, long maxQuantity, long maxValue) {
    new OrderLimitEncoder()
        .wrap(body, 0)
        .account(account)
        .maxQuantity(maxQuantity)
        .maxValue(maxValue);
    assertThat(decideRecord(OrderLimitEncoder.TEMPLATE_ID)).isEqualTo(Reason.OK);
  }

  private Reason applyOrder(long account, long quantity, long price) {
    new NewOrderEncoder().wrap(body, 0).account(account).quantity(quantity).price(price);
    return decideRecord(NewOrderEncoder.TEMPLATE_ID);
  }

  private Reason applyCancel(long account, long orderSequence) {
    new NewCancelEncoder().wrap(body, 0).account(account).orderSequence(orderSequence);
    return decideRecord(NewCancelEncoder.TEMPLATE_ID);
  }

  private Reason applyDeposit(long account, long amount) {
    new NewDepositEncoder().wrap(body, 0).account(account).amount(amount);
    return decideRecord(NewDepositEncoder.TEMPLATE_ID);
  }

  private List<Long> queryAccount(long account) {
    new AccountQueryEncoder().wrap(body, 0).account(account);
    BatchReader output = applyRecord(AccountQueryEncoder.TEMPLATE_ID);
    var state =
        new AccountStateDecoder()
            .wrap(output.getBuffer(), output.getBodyOffset(), output.getBodyLength(), 0);
    return List.of(state.balance(), state.exposure(), state.openOrderCount());
  }

  private Reason decideRecord(int type) {
    BatchReader output = applyRecord(type);
    assertThat(output.getType()).isEqualTo(DecisionEncoder.TEMPLATE_ID);
    return Reason.fromCode(output.getBuffer().getByte(output.getBodyOffset()));
  }

  private BatchReader applyRecord(int type) {
    return new SingleRecordBatch(++sequence, sessionId, 0, 0, type, body).applyTo(machine);
  }
}
