package dev.orderpipe.chaos.fault;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.DecisionEncoder;
import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.storage.StoredFile;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** For fault testing: makes a stage cause a wrong rejection whenever a trigger fires. */
public final class WrongDecisionMachine implements StateMachine {
  private final BatchReader reader = new BatchReader();
  private final Buffer inputCopy = new Buffer(0);
  private final StateMachine delegate;
  private final Role role;
  private final LongPredicate trigger;

  /** {@code trigger} gets the sequence number of each record whose result can be corrupted. */
  public WrongDecisionMachine(StateMachine delegate, Role role, LongPredicate trigger) {
    this.delegate = delegate;
    this.role = role;
    this.trigger = trigger;
  }

  /** The reply stage gets a corrupted copy, so that the fault is not its upstream's. */
  @Override
  public void applyBatch(BatchReader input, BatchWriter output, long[] stateHashes) {
    if (role == Role.REPLY) {
      reader.wrap(inputCopy, 0, input.copyPayloadTo(inputCopy));
      reader.setStreamDigest(input.getStreamDigest());
      corruptRecords();
      delegate.applyBatch(reader, output, stateHashes);
    } else {
      delegate.applyBatch(input, output, stateHashes);
      reader.wrap(output.getBuffer(), 0, output.getLength());
      corruptRecords();
    }
  }

  /** Leaves {@link #reader} before its first record. */
  private void corruptRecords() {
    int targetType = role == Role.ORDER ? ForwardedRequest.ORDER_CODE : DecisionEncoder.TEMPLATE_ID;
    while (reader.next()) {
      if (reader.getType() == targetType && trigger.test(reader.getSequence())) {
        corruptBody(reader.getBuffer(), reader.getBodyOffset());
      }
    }
    reader.reset();
  }

  private void corruptBody(Buffer buffer, int offset) {
    if (role != Role.ORDER) {
      boolean isOverflow =
          buffer.getByte(offset + DecisionEncoder.reasonEncodingOffset()) == Reason.OVERFLOW.code();
      Reason wrongReason = isOverflow ? Reason.INSUFFICIENT_FUNDS : Reason.OVERFLOW;
      new DecisionEncoder().wrap(buffer, offset).reason(wrongReason.code());
    } else {
      ForwardedRequest.clearAccount(reader);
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
