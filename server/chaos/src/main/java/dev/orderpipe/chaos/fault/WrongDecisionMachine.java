package dev.orderpipe.chaos.fault;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.DecisionEncoder;
import dev.orderpipe.protocol.record.NewOrderEncoder;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** For fault testing: makes a stage cause a wrong rejection whenever a trigger fires. */
public final class WrongDecisionMachine implements StateMachine {
  private final StateMachine delegate;
  private final Role role;
  private final BooleanSupplier trigger;

  /** {@code trigger} is asked once for each record whose result can be corrupted. */
  public WrongDecisionMachine(StateMachine delegate, Role role, BooleanSupplier trigger) {
    this.delegate = delegate;
    this.role = role;
    this.trigger = trigger;
  }

  @Override
  public void applyRecord(BatchReader input, BatchWriter output) {
    int targetType = role == Role.ORDER ? NewOrderEncoder.TEMPLATE_ID : DecisionEncoder.TEMPLATE_ID;
    if (role != Role.REPLY) {
      int recordOffset = output.getLength();
      int bodyOffset = output.getBodyOffset();
      delegate.applyRecord(input, output);
      if (BatchLayout.getRecordType(output.getBuffer(), recordOffset) == targetType
          && trigger.getAsBoolean()) {
        corruptBody(output.getBuffer(), bodyOffset);
      }
    } else if (input.getType() == targetType && trigger.getAsBoolean()) {
      applyCorruptedInput(input, output);
    } else {
      delegate.applyRecord(input, output);
    }
  }

  /** Restores the input, so that the fault is this replica's and not its upstream's. */
  private void applyCorruptedInput(BatchReader input, BatchWriter output) {
    byte[] original = new byte[input.getBodyLength()];
    input.getBuffer().getBytes(input.getBodyOffset(), original, 0, original.length);
    corruptBody(input.getBuffer(), input.getBodyOffset());
    delegate.applyRecord(input, output);
    input.getBuffer().putBytes(input.getBodyOffset(), original, 0, original.length);
  }

  private void corruptBody(Buffer buffer, int offset) {
    if (role != Role.ORDER) {
      boolean isOverflow =
          buffer.getByte(offset + DecisionEncoder.reasonEncodingOffset()) == Reason.OVERFLOW.code();
      Reason wrongReason = isOverflow ? Reason.INSUFFICIENT_FUNDS : Reason.OVERFLOW;
      new DecisionEncoder().wrap(buffer, offset).reason(wrongReason.code());
    } else {
      new NewOrderEncoder().wrap(buffer, offset).account(Integer.MAX_VALUE);
    }
  }

  @Override
  public boolean prepareBatch(BatchReader batch) throws IOException {
    return delegate.prepareBatch(batch);
  }

  @Override
  public void prefetchBatch(BatchReader batch) {
    delegate.prefetchBatch(batch);
  }

  @Override
  public void planAhead(BatchReader batch) {
    delegate.planAhead(batch);
  }

  @Override
  public long getStateHash() {
    return delegate.getStateHash();
  }

  @Override
  public void writeSnapshot(Consumer<List<StoredFile>> onSuccess, Consumer<IOException> onFailure) {
    delegate.writeSnapshot(onSuccess, onFailure);
  }

  @Override
  public int doWork(long nowNs) {
    return delegate.doWork(nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return delegate.getNextDeadlineNs();
  }

  @Override
  public void close() {
    delegate.close();
  }
}
