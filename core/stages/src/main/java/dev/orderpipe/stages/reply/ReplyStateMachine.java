package dev.orderpipe.stages.reply;

import static dev.orderpipe.protocol.record.StageOutputs.ORDER_FLAG;
import static dev.orderpipe.protocol.record.StageOutputs.PERMANENT_FLAG;
import static dev.orderpipe.protocol.record.StageOutputs.REASON_MASK;

import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.partition.SplitCommit;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.DaysChangedDecoder;
import dev.orderpipe.protocol.record.DecisionDecoder;
import dev.orderpipe.protocol.record.OrderStateDecoder;
import dev.orderpipe.protocol.record.OrderStateEncoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RetryDecoder;
import dev.orderpipe.protocol.record.SessionClosedDecoder;
import dev.orderpipe.protocol.record.SessionOpenedDecoder;
import dev.orderpipe.protocol.record.StageOutputs;
import dev.orderpipe.protocol.reply.ReplyRunWriter;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.decision.DecisionStore;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** The reply stage: records each decision, resolves retries, and keeps the sessions' replies. */
public final class ReplyStateMachine implements StateMachine {
  private static final int VERSION = DecisionDecoder.SCHEMA_VERSION;
  private static final byte OK = Reason.OK.code();
  private static final byte NOT_FOUND = Reason.NOT_FOUND.code();
  private static final byte DAY_EXPIRED = Reason.DAY_EXPIRED.code();

  private final Buffer orderState = new Buffer(BatchLayout.MAX_BODY_BYTES);
  private final OrderStateEncoder orderStateEncoder = new OrderStateEncoder().wrap(orderState, 0);
  private final SessionOpenedDecoder opened = new SessionOpenedDecoder();
  private final SessionClosedDecoder closed = new SessionClosedDecoder();

  /** Empty between batches, so a snapshot does not contain it. */
  private final ReplyRunWriter run = new ReplyRunWriter();

  private final RecentBatches recentBatches = new RecentBatches();
  private final Environment environment;
  private final FileStore store;
  private final DecisionStore decisions;
  private final ReplySessionTable sessions;
  private final ReplyCounters counters;
  private long lastRunSequence;
  private long lastRunDigest;

  private ReplyStateMachine(
      Environment environment,
      FileStore store,
      DecisionStore decisions,
      ReplySessionTable sessions) {
    this.store = store;
    this.environment = environment;
    this.decisions = decisions;
    this.sessions = sessions;
    counters = new ReplyCounters(environment.getMetrics());
  }

  /** Loads a snapshot as {@link Stage.Loader} describes. */
  public static ReplyStateMachine load(
      Environment environment, FileStore store, StorageSettings settings, List<StoredFile> files)
      throws IOException {
    ReplyStateFile state = ReplyStateFile.read(store, files);
    DecisionStore decisions =
        DecisionStore.load(environment, store, settings, files, state.firstKeptSequence());
    return new ReplyStateMachine(environment, store, decisions, state.sessions());
  }

  /** Returns this machine with a responder that sends its replies. */
  public Stage createStage(Transport transport) {
    return new Stage(
        this,
        new ReplyScheduler(transport, environment, sessions, recentBatches),
        (_, type, buffer, offset, length) -> prefetchDecisions(type, buffer, offset, length));
  }

  private void prefetchDecisions(MessageType type, Buffer buffer, int offset, int length) {
    for (int i = 0; type == MessageType.PREFETCH_DECISIONS && i < length / Long.BYTES; i++) {
      decisions.prefetch(buffer.getLong(offset + i * Long.BYTES));
    }
  }

  @Override
  public boolean prepareBatch(BatchReader batch) throws IOException {
    while (batch.next()) {
      if (readsDecision(batch)) {
        decisions.request(getOriginalSequence(batch));
      } else if (batch.getType() == DaysChangedDecoder.TEMPLATE_ID) {
        decisions.announceDrop(getFirstKeptSequence(batch));
      }
    }
    return decisions.isReady();
  }

  @Override
  public void prefetchBatch(BatchReader batch) {
    while (batch.next()) {
      if (readsDecision(batch)) {
        decisions.prefetch(getOriginalSequence(batch));
      }
    }
  }

  @Override
  public void applyBatch(BatchReader input, BatchWriter output, long[] stateHashes) {
    int count = 0;
    int runCount = 0;
    for (; input.next(); runCount++) {
      count = applyRun(input, output, stateHashes, count);
    }
    recentBatches.addBatch(lastRunSequence, lastRunDigest + sessions.getContentHash(), runCount);
    counters.publishCounts();
  }

  /** {@code input} is on the run's first record. Returns the index after its last one. */
  private int applyRun(BatchReader input, BatchWriter output, long[] stateHashes, int startIndex) {
    output.beginRun(input);
    DecisionStore store = decisions;
    ReplyRunWriter replies = run;
    ReplyCounters counts = counters;
    byte[] bytes = input.getBuffer().byteArray();
    long sessionsHash = sessions.getContentHash();
    for (int index = startIndex; ; input.next()) {
      if (input.getType() == DecisionDecoder.TEMPLATE_ID) {
        int decision = bytes[input.getBodyOffset()];
        byte reason = (byte) (decision & REASON_MASK);
        store.append(
            input.getSequence(),
            (byte) (decision & ~PERMANENT_FLAG),
            (decision & PERMANENT_FLAG) != 0);
        StageOutputs.appendReply(output, reason);
        counts.countReply(reason);
        if (input.getBodyLength() == DecisionDecoder.BLOCK_LENGTH) {
          replies.addDecision(reason);
        } else {
          addDetail(reason, input);
        }
      } else {
        applyOtherRecord(input, output);
        sessionsHash = sessions.getContentHash();
      }
      if (input.isLastInRun() || replies.isFull()) {
        finishReplyRun(input);
        sessionsHash = sessions.getContentHash();
      }
      stateHashes[index++] = store.getStateHash() + sessionsHash;
      if (input.isLastInRun()) {
        return index;
      }
    }
  }

  private void applyOtherRecord(BatchReader input, BatchWriter output) {
    byte reason = OK;
    switch (input.getRecordType()) {
      case RETRY -> {
        applyRetry(input, output);
        return;
      }
      case ORDER_STATE -> reason = addOrderState(input);
      case ACCOUNT_STATE, CONTROL_STATE, ORDER_PAGE, POSITION_PAGE, INSTRUMENT_STATE ->
          addDetail(OK, input);
      default -> {
        applyControlEntry(input);
        run.addDecision(OK);
      }
    }
    recordAnswer(reason, input, output);
  }

  /** A decision query that finds its request is indistinguishable from a retry. */
  private void applyRetry(BatchReader input, BatchWriter output) {
    long originalSequence = getOriginalSequence(input);
    byte reason = (byte) (decisions.get(originalSequence) & REASON_MASK);
    if (reason == DecisionStore.NOT_KEPT) {
      recordAnswer(DAY_EXPIRED, input, output);
      counters.countReply(DAY_EXPIRED);
      run.addDecision(DAY_EXPIRED);
    } else {
      decisions.append(input.getSequence(), reason, /* isPermanent= */ false);
      StageOutputs.appendDuplicateReply(output, reason, originalSequence);
      counters.countReply(ReplyCounters.DUPLICATE);
      run.addDuplicate(reason, originalSequence);
    }
  }

  private void recordAnswer(byte reason, BatchReader input, BatchWriter output) {
    decisions.append(input.getSequence(), reason, /* isPermanent= */ false);
    StageOutputs.appendReply(output, reason);
  }

  /** Adds the reply to a status query, and returns its reason. */
  private byte addOrderState(BatchReader input) {
    int length = input.getBodyLength();
    orderState.putBytes(0, input.getBuffer(), input.getBodyOffset(), length);
    int decision = isOpenOrder(input) ? OK | ORDER_FLAG : decisions.get(getOriginalSequence(input));
    if ((decision & ORDER_FLAG) == 0) {
      byte reason = decision == DecisionStore.NOT_KEPT ? DAY_EXPIRED : NOT_FOUND;
      run.addDecision(reason);
      return reason;
    }
    if ((decision & REASON_MASK) != OK && (decision & REASON_MASK) != Reason.PENDING.code()) {
      orderStateEncoder
          .status(OrderStatus.REJECTED.code())
          .decision((byte) (decision & REASON_MASK))
          .filledQuantity(0)
          .filledValue(0);
    }
    run.addDetail(OK, RecordType.ORDER_STATE, orderState, 0, length);
    return OK;
  }

  private void addDetail(byte reason, BatchReader input) {
    run.addDetail(
        reason,
        input.getRecordType(),
        input.getBuffer(),
        input.getBodyOffset(),
        input.getBodyLength());
  }

  private void applyControlEntry(BatchReader input) {
    Buffer buffer = input.getBuffer();
    int offset = input.getBodyOffset();
    switch (input.getRecordType()) {
      case SESSION_OPENED -> sessions.openSession(decodeSession(buffer, offset));
      case SESSION_CLOSED ->
          sessions.closeSession(
              closed.wrap(buffer, offset, SessionClosedDecoder.BLOCK_LENGTH, VERSION).sessionId());
      case DAYS_CHANGED -> decisions.dropBefore(getFirstKeptSequence(input));
      case SPLIT_COMMITTED ->
          sessions.applySplit(SplitCommit.decodeRecord(input), input.getSequence());
      case ACTIVATE_VERSION, CHANGE_KEYS -> {}
      default -> {
        if (input.getRecordType().getSender() != RecordType.Sender.SEQUENCER) {
          throw input.createUnexpectedTypeError();
        }
      }
    }
  }

  /** Discards the replies if their session is not open, as the sequencer's own never is. */
  private void finishReplyRun(BatchReader input) {
    // Equal runs must prove equal digests in the earlier stages too.
    lastRunDigest = getStateHash() + input.getStreamDigest();
    lastRunSequence = input.getSequence();
    Buffer finished = run.finishRun(input.getRequestNumber(), lastRunSequence, lastRunDigest);
    ReplySession session = sessions.findSession(input.getSessionId());
    if (session != null) {
      sessions.appendRun(session, finished, input.getOldestUnanswered());
    }
  }

  private static boolean readsDecision(BatchReader input) {
    return input.getType() == RetryDecoder.TEMPLATE_ID
        || (input.getType() == OrderStateDecoder.TEMPLATE_ID && !isOpenOrder(input));
  }

  private static boolean isOpenOrder(BatchReader orderState) {
    int offset = orderState.getBodyOffset() + OrderStateDecoder.statusEncodingOffset();
    return OrderStatus.fromCode(orderState.getBuffer().getByte(offset)).isOpen();
  }

  /** Both types that {@link #readsDecision read a decision} start with its sequence number. */
  private static long getOriginalSequence(BatchReader input) {
    return input
        .getBuffer()
        .getLong(input.getBodyOffset() + RetryDecoder.originalSequenceEncodingOffset());
  }

  private static long getFirstKeptSequence(BatchReader daysChanged) {
    int offset = daysChanged.getBodyOffset() + DaysChangedDecoder.firstKeptSequenceEncodingOffset();
    return Math.min(daysChanged.getBuffer().getLong(offset), daysChanged.getSequence());
  }

  private ReplySession decodeSession(Buffer buffer, int offset) {
    opened.wrap(buffer, offset, SessionOpenedDecoder.BLOCK_LENGTH, VERSION);
    int addressOffset = offset + SessionOpenedDecoder.addressEncodingOffset();
    return new ReplySession(
        opened.sessionId(),
        opened.sessionNumber(),
        Addresses.decode(buffer, addressOffset, opened.port()),
        new ReplyLog());
  }

  @Override
  public long getStateHash() {
    return decisions.getStateHash() + sessions.getContentHash();
  }

  @Override
  public void writeSnapshot(Consumer<List<StoredFile>> onSuccess, Consumer<IOException> onFailure) {
    ReplyStateFile state = new ReplyStateFile(decisions.getFirstKeptSequence(), sessions);
    decisions.writeSnapshot(state.captureFile(store), onSuccess, onFailure);
  }

  @Override
  public void close() {
    decisions.close();
  }
}
