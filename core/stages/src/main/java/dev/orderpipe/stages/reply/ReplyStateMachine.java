package dev.orderpipe.stages.reply;

import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.DecisionDecoder;
import dev.orderpipe.protocol.record.OrderStateDecoder;
import dev.orderpipe.protocol.record.OrderStateEncoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.ReplyEncoder;
import dev.orderpipe.protocol.record.RetryDecoder;
import dev.orderpipe.protocol.record.SessionClosedDecoder;
import dev.orderpipe.protocol.record.SessionOpenedDecoder;
import dev.orderpipe.protocol.reply.ReplyRunWriter;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.replica.stage.Stage;
import dev.orderpipe.replica.stage.StateMachine;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import dev.orderpipe.storage.StoredFileReader;
import dev.orderpipe.storage.StoredFileWriter;
import dev.orderpipe.storage.decision.DecisionStore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Consumer;

/** The reply stage: records each decision, resolves retries, and keeps the sessions' replies. */
public final class ReplyStateMachine implements StateMachine {
  private static final int VERSION = DecisionDecoder.SCHEMA_VERSION;
  private static final byte OK = StoredDecisions.encodeOtherRecord(Reason.OK.code());
  private static final String SESSIONS_FILE = "reply-sessions";

  private final Buffer orderState = new Buffer(OrderStateDecoder.BLOCK_LENGTH);
  private final OrderStateEncoder orderStateEncoder = new OrderStateEncoder().wrap(orderState, 0);
  private final SessionOpenedDecoder opened = new SessionOpenedDecoder();
  private final SessionClosedDecoder closed = new SessionClosedDecoder();
  private final ReplyEncoder reply = new ReplyEncoder();

  /** Empty between batches, so a snapshot does not contain it. */
  private final ReplyRunWriter run = new ReplyRunWriter();

  private final Environment environment;
  private final FileStore store;
  private final DecisionStore decisions;
  private final SessionTable sessions = new SessionTable();
  private final ReplyCounters counters;

  /** The sequence number at which the current trading day began. */
  private long dayStartSequence;

  private ReplyStateMachine(Environment environment, FileStore store, DecisionStore decisions) {
    this.store = store;
    this.environment = environment;
    this.decisions = decisions;
    counters = new ReplyCounters(environment.getMetrics());
  }

  /** Loads a snapshot as {@link Stage.Loader} describes. */
  public static ReplyStateMachine load(
      Environment environment, FileStore store, StorageSettings settings, List<StoredFile> files)
      throws IOException {
    byte[] encodedSessions = {};
    for (StoredFile file : files) {
      if (file.name().equals(SESSIONS_FILE)) {
        try (StoredFileReader input = store.openReader(file)) {
          encodedSessions = input.readAllBytes();
        }
      }
    }
    ReplyStateMachine machine =
        new ReplyStateMachine(
            environment, store, DecisionStore.load(environment, store, settings, files));
    if (encodedSessions.length > 0) {
      machine.decodeSessions(encodedSessions);
    }
    return machine;
  }

  /** Returns this machine with a responder that sends its replies. */
  public Stage createStage(Transport transport) {
    return new Stage(
        this,
        new ReplySender(transport, environment, sessions),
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
        if (getEarlierSequence(batch) != 0) {
          decisions.request(getEarlierSequence(batch));
        }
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
    for (int i = 0; input.next(); i++) {
      if (input.isFirstInRun()) {
        output.beginRun(input);
      }
      applyRecord(input, output);
      stateHashes[i] = getStateHash();
    }
  }

  private void applyRecord(BatchReader input, BatchWriter output) {
    byte stored = decideRecord(input);
    decisions.append(input.getSequence(), stored);
    byte reason = StoredDecisions.getReasonCode(stored);
    boolean duplicate = input.getRecordType() == RecordType.RETRY;
    reply
        .wrap(output.getBuffer(), output.getBodyOffset())
        .sequence(duplicate ? getOriginalSequence(input) : input.getSequence())
        .reason(reason)
        .duplicate(Flags.encode(duplicate));
    output.endRecord(RecordType.REPLY);
    ClientSession session = sessions.findSession(input.getSessionId());
    if (session != null) {
      if (!answersQuery(input.getRecordType(), reason)) {
        counters.countReply(reason, duplicate);
      }
      addReply(session, input, reason);
    }
  }

  /** A decision query that finds its request is indistinguishable from a retry. */
  private static boolean answersQuery(RecordType type, byte reason) {
    return type == RecordType.ACCOUNT_STATE
        || type == RecordType.CONTROL_STATE
        || type == RecordType.ORDER_STATE
        || reason == Reason.NOT_FOUND.code();
  }

  /** Applies a record, and returns its byte of the {@link StoredDecisions}. */
  private byte decideRecord(BatchReader input) {
    Buffer buffer = input.getBuffer();
    int offset = input.getBodyOffset();
    return switch (input.getRecordType()) {
      case DECISION, DATED_DECISION ->
          StoredDecisions.encodeDecision(
              buffer.getByte(offset + DecisionDecoder.reasonEncodingOffset()));
      case RETRY -> StoredDecisions.encodeOtherRecord(getOriginalDecision(input));
      case ORDER_STATE ->
          StoredDecisions.mayBeOrder(decisions.get(selectOrderSequence(input)))
              ? OK
              : StoredDecisions.encodeOtherRecord(Reason.NOT_FOUND.code());
      case SESSION_OPENED -> {
        sessions.openSession(decodeSession(buffer, offset));
        yield OK;
      }
      case SESSION_CLOSED -> {
        sessions.closeSession(
            closed.wrap(buffer, offset, SessionClosedDecoder.BLOCK_LENGTH, VERSION).sessionId());
        yield OK;
      }
      case END_OF_DAY -> {
        decisions.dropBefore(dayStartSequence);
        dayStartSequence = input.getSequence();
        yield OK;
      }
      case ACCOUNT_STATE,
          CONTROL_STATE,
          CONFIGURE,
          MEMBERSHIP_CHANGED,
          CHECKPOINT,
          CHECKPOINT_STABLE,
          REWIND,
          SLOT_REPLACED,
          OPEN_ORDER_LIMIT,
          TEST_CLUSTER,
          TRADING_DAY_CHANGED,
          DAY_BOUNDARIES,
          UNDATED_ID_LIMIT,
          ACTIVATE_VERSION,
          VERSION_ACTIVATED,
          DAY_PLANNED,
          DAY_STARTED ->
          OK;
      case ORDER,
          CANCEL,
          DEPOSIT,
          WITHDRAWAL,
          FILL,
          SETTLEMENT,
          MASS_CANCEL,
          ACCOUNT_QUERY,
          DECISION_QUERY,
          ORDER_STATUS_QUERY,
          KILL_SWITCH,
          ORDER_LIMIT,
          CONTROL_QUERY,
          RESIZE,
          NEW_ORDER,
          DAYS_CHANGED,
          NEW_CANCEL,
          NEW_FILL,
          ORDER_LOOKUP,
          NEW_DEPOSIT,
          NEW_WITHDRAWAL,
          NEW_SETTLEMENT,
          NEW_MASS_CANCEL,
          REPLY,
          UNKNOWN ->
          throw input.createUnexpectedTypeError();
    };
  }

  private void addReply(ClientSession session, BatchReader input, byte reason) {
    switch (ReplyForm.selectForm(input)) {
      case REASON_ONLY -> run.addDecision(reason);
      case DUPLICATE -> run.addDuplicate(reason, input.getBuffer(), input.getBodyOffset());
      case INPUT_RECORD ->
          run.addDetail(
              reason,
              input.getRecordType(),
              input.getBuffer(),
              input.getBodyOffset(),
              input.getBodyLength());
      case ORDER_STATE -> addOrderState(input, reason);
    }
    if (input.isLastInRun() || run.isFull()) {
      // Equal runs must prove equal digests in the earlier stages too.
      long digest = getStateHash() + input.getStreamDigest();
      Buffer finished = run.finishRun(input.getRequestNumber(), input.getSequence(), digest);
      sessions.appendRun(session, finished, input.getOldestUnanswered());
    }
  }

  private void addOrderState(BatchReader input, byte reason) {
    if (reason != Reason.OK.code()) {
      run.addDecision(reason);
      return;
    }
    orderState.putBytes(0, input.getBuffer(), input.getBodyOffset(), orderState.capacity());
    long sequence = selectOrderSequence(input);
    if (sequence != getOriginalSequence(input)) {
      orderStateEncoder
          .sequence(sequence)
          .tradingDay(orderState.getInt(OrderStateDecoder.tradingDayEncodingOffset()) - 1)
          .status(OrderStatus.CLOSED.code())
          .filledQuantity(0)
          .filledValue(0);
    }
    byte stored = decisions.get(sequence);
    byte decision = StoredDecisions.getReasonCode(stored);
    byte status = orderState.getByte(OrderStateDecoder.statusEncodingOffset());
    if (decision != Reason.OK.code()) {
      orderStateEncoder.status(OrderStatus.REJECTED.code()).decision(decision);
    } else if (status == OrderStatus.CANCELLED.code() && !StoredDecisions.isOrder(stored)) {
      orderStateEncoder.status(OrderStatus.CLOSED.code());
    }
    run.addDetail(reason, RecordType.ORDER_STATE, orderState, 0, orderState.capacity());
  }

  private long selectOrderSequence(BatchReader input) {
    return getEarlierSequence(input) == 0 || StoredDecisions.mayBeOrder(getOriginalDecision(input))
        ? getOriginalSequence(input)
        : getEarlierSequence(input);
  }

  private static long getEarlierSequence(BatchReader input) {
    int offset = input.getBodyOffset() + OrderStateDecoder.earlierSequenceEncodingOffset();
    return input.getRecordType() == RecordType.ORDER_STATE ? input.getBuffer().getLong(offset) : 0;
  }

  private byte getOriginalDecision(BatchReader input) {
    return decisions.get(getOriginalSequence(input));
  }

  private static boolean readsDecision(BatchReader input) {
    return input.getRecordType() == RecordType.RETRY
        || input.getRecordType() == RecordType.ORDER_STATE;
  }

  /** Both types that {@link #readsDecision read a decision} start with its sequence number. */
  private static long getOriginalSequence(BatchReader input) {
    return input
        .getBuffer()
        .getLong(input.getBodyOffset() + RetryDecoder.originalSequenceEncodingOffset());
  }

  private ClientSession decodeSession(Buffer buffer, int offset) {
    opened.wrap(buffer, offset, SessionOpenedDecoder.BLOCK_LENGTH, VERSION);
    int addressOffset = offset + SessionOpenedDecoder.addressEncodingOffset();
    return new ClientSession(
        opened.sessionId(),
        opened.sessionNumber(),
        Addresses.decode(buffer, addressOffset, opened.port()),
        new ReplyLog());
  }

  @Override
  public long getStateHash() {
    return decisions.getStateHash() + sessions.getContentHash() + dayStartSequence;
  }

  /** Copies the sessions at once: they hold only the replies that are still in flight. */
  @Override
  public void writeSnapshot(Consumer<List<StoredFile>> onSuccess, Consumer<IOException> onFailure) {
    byte[] encodedSessions = encodeSessions();
    decisions.writeSnapshot(
        () -> {
          try (StoredFileWriter output = store.createWriter(SESSIONS_FILE)) {
            output.write(encodedSessions);
            return output.finish();
          }
        },
        onSuccess,
        onFailure);
  }

  private byte[] encodeSessions() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DataOutputStream output = new DataOutputStream(bytes)) {
      output.writeLong(dayStartSequence);
      sessions.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private void decodeSessions(byte[] encodedSessions) throws IOException {
    DataInputStream input = new DataInputStream(new ByteArrayInputStream(encodedSessions));
    dayStartSequence = input.readLong();
    sessions.readFrom(input);
  }

  @Override
  public void close() {
    decisions.close();
  }
}
