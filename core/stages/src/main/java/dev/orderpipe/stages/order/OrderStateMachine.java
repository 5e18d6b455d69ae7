package dev.orderpipe.stages.order;

import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.CancelDecoder;
import dev.orderpipe.protocol.record.ConfigureDecoder;
import dev.orderpipe.protocol.record.DecisionQueryDecoder;
import dev.orderpipe.protocol.record.DepositDecoder;
import dev.orderpipe.protocol.record.EndOfDayDecoder;
import dev.orderpipe.protocol.record.OrderDecoder;
import dev.orderpipe.protocol.record.RecordValidator;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.index.Lookup;
import dev.orderpipe.storage.index.RequestIndex;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/**
 * The order stage. It validates each logged record, classifies a request as new, retry or conflict,
 * and resolves a cancel's order ID to a sequence number. {@code records.xml} states the rules.
 */
public final class OrderStateMachine implements StateMachine {
  private final FileStore store;
  private final RequestIndex index;
  private final BatchPlan plan = new BatchPlan();
  private final BatchPlan prefetchPlan = new BatchPlan();
  private final RecordValidator validator = new RecordValidator();
  private final EndOfDayDecoder endOfDay = new EndOfDayDecoder();
  private final OrderOutput encoder = new OrderOutput();
  private RequestHasher hasher;
  private int currentDay;

  private OrderStateMachine(FileStore store, RequestIndex index, OrderStateFile state) {
    this.store = store;
    this.index = index;
    hasher = new RequestHasher(state.hashKeyHigh(), state.hashKeyLow());
    currentDay = state.tradingDay();
  }

  /** Loads {@code snapshot}, or creates the initial state if it is empty. Blocking. */
  public static OrderStateMachine load(
      Environment environment, FileStore store, StorageSettings settings, List<StoredFile> snapshot)
      throws IOException {
    OrderStateFile state = OrderStateFile.read(store, snapshot);
    return new OrderStateMachine(
        store, RequestIndex.load(environment, store, settings, snapshot), state);
  }

  @Override
  public boolean prepareBatch(BatchReader batch) throws IOException {
    if (!plan.isFor(batch)) {
      plan.build(batch, hasher);
    }
    return index.resolve(plan.getLookups());
  }

  @Override
  public void prefetchBatch(BatchReader batch) {
    prefetchPlan.build(batch, hasher);
    index.prefetch(prefetchPlan.getLookups());
  }

  @Override
  public void applyRecord(BatchReader input, BatchWriter output) {
    if (plan.hasLookup(input)) {
      applyRequest(input, output);
    } else {
      applyRecordWithoutId(input, output);
    }
  }

  @Override
  public long getStateHash() {
    return index.getStateHash() + hasher.getKeyHash() + currentDay;
  }

  @Override
  public void writeSnapshot(Consumer<List<StoredFile>> onSuccess, Consumer<IOException> onFailure) {
    OrderStateFile state = new OrderStateFile(currentDay, hasher.getKeyHigh(), hasher.getKeyLow());
    index.writeSnapshot(() -> state.write(store), onSuccess, onFailure);
  }

  /** The index's background work advances through job completions alone. */
  @Override
  public void close() {
    index.close();
  }

  private void applyRecordWithoutId(BatchReader input, BatchWriter output) {
    Reason validationResult = validator.validate(input);
    if (validationResult != Reason.OK) {
      output.appendDecision(validationResult);
    } else if (input.getType() == EndOfDayDecoder.TEMPLATE_ID) {
      applyEndOfDay(input, output);
    } else {
      if (input.getType() == ConfigureDecoder.TEMPLATE_ID) {
        hasher = hasher.configure(input);
      }
      output.copyRecord(input);
    }
  }

  private void applyRequest(BatchReader input, BatchWriter output) {
    Lookup lookup = plan.getIdLookup(input);
    int day = lookup.getDay();
    if (day < 1 || day > currentDay) {
      output.appendDecision(Reason.MALFORMED);
    } else if (day < currentDay - 1) {
      output.appendDecision(Reason.DAY_EXPIRED);
    } else if (input.getType() == DecisionQueryDecoder.TEMPLATE_ID) {
      applyDecisionQuery(lookup, output);
    } else if (!index.find(lookup)) {
      appendNewRequest(input, output);
      index.insert(lookup, input.getSequence(), computeFingerprint(input));
    } else if (lookup.getFingerprint() == computeFingerprint(input)) {
      encoder.appendRetry(lookup.getSequence(), output);
    } else {
      output.appendDecision(Reason.ID_CONFLICT);
    }
  }

  /** A cancel's only other field is its order ID, whose key already is a secret hash. */
  private long computeFingerprint(BatchReader input) {
    return input.getType() == CancelDecoder.TEMPLATE_ID
        ? plan.getOrderIdLookup(input).getKeyHigh()
        : hasher.computeFingerprint(input);
  }

  private void applyDecisionQuery(Lookup lookup, BatchWriter output) {
    if (index.find(lookup)) {
      encoder.appendRetry(lookup.getSequence(), output);
    } else {
      output.appendDecision(Reason.NOT_FOUND);
    }
  }

  private void appendNewRequest(BatchReader input, BatchWriter output) {
    if (RequestFields.getTradingDay(input) < currentDay) {
      output.appendDecision(Reason.DAY_CLOSED);
    } else if (input.getType() == OrderDecoder.TEMPLATE_ID) {
      encoder.appendNewOrder(input, output);
    } else if (input.getType() == DepositDecoder.TEMPLATE_ID) {
      encoder.appendNewDeposit(input, output);
    } else {
      Lookup order = plan.getOrderIdLookup(input);
      long orderSequence = index.find(order) ? order.getSequence() : 0;
      encoder.appendNewCancel(RequestFields.getAccount(input), orderSequence, output);
    }
  }

  private void applyEndOfDay(BatchReader input, BatchWriter output) {
    endOfDay.wrap(
        input.getBuffer(),
        input.getBodyOffset(),
        EndOfDayDecoder.BLOCK_LENGTH,
        EndOfDayDecoder.SCHEMA_VERSION);
    int day = endOfDay.tradingDay();
    if (day != currentDay) {
      output.appendDecision(day < currentDay ? Reason.DAY_CLOSED : Reason.MALFORMED);
      return;
    }
    index.dropDaysBefore(currentDay);
    currentDay++;
    output.copyRecord(input);
  }
}
