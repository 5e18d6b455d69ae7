package dev.orderpipe.migration.reply;

import dev.orderpipe.io.Environment;
import dev.orderpipe.migration.block.StoreRuntime;
import dev.orderpipe.migration.record.DecisionDecoder;
import dev.orderpipe.migration.record.LegacyReason;
import dev.orderpipe.migration.record.LegacyRecordType;
import dev.orderpipe.migration.record.OrderStateDecoder;
import dev.orderpipe.migration.record.OrderStateEncoder;
import dev.orderpipe.migration.record.OrderStatus;
import dev.orderpipe.migration.record.OutputRecords;
import dev.orderpipe.migration.record.ReplyDecoder;
import dev.orderpipe.migration.record.ReplyEncoder;
import dev.orderpipe.migration.record.RetryDecoder;
import dev.orderpipe.migration.record.SessionClosedDecoder;
import dev.orderpipe.migration.record.SessionOpenedDecoder;
import dev.orderpipe.migration.stage.LegacyStage;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.StageOutputs;
import dev.orderpipe.storage.FileStore;
import dev.orderpipe.storage.StorageSettings;
import dev.orderpipe.storage.StoredFile;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** The reply stage: records each decision, resolves retries, and keeps the sessions' replies. */
public final class LegacyReplyStage implements LegacyStage {
  private static final int VERSION = DecisionDecoder.SCHEMA_VERSION;
  private static final byte OK = StoredDecisions.encodeOtherRecord(LegacyReason.OK.code());
  private static final Set<LegacyRecordType> DETAIL_TYPES =
      EnumSet.of(
          LegacyRecordType.DATED_DECISION,
          LegacyRecordType.ACCOUNT_STATE,
          LegacyRecordType.CONTROL_STATE);
  private static final String SESSIONS_FILE = "reply-sessions";

  private final Buffer orderState = new Buffer(OrderStateDecoder.BLOCK_LENGTH);
  private final OrderStateEncoder orderStateEncoder = new OrderStateEncoder().wrap(orderState, 0);
  private final SessionOpenedDecoder opened = new SessionOpenedDecoder();
  private final SessionClosedDecoder closed = new SessionClosedDecoder();
  private final ReplyDecoder emitted = new ReplyDecoder();
  private final ReplyEncoder reply = new ReplyEncoder();

  private final DecisionPages decisions;
  private final ReplySessions sessions = new ReplySessions();

  /** The sequence number at which the current trading day began. */
  private long dayStartSequence;

  /** Receives the stored decisions in the order of their sequence numbers. */
  public interface DecisionVisitor {
    /** {@code mayBeOrder} is also true if release 0.1.0 stored the decision. */
    void visitDecision(long sequence, byte reasonCode, boolean mayBeOrder) throws IOException;
  }

  /** Loads {@code snapshot}, or creates the initial state if it is empty. Blocking. */
  public LegacyReplyStage(
      Environment environment, FileStore store, StorageSettings settings, List<StoredFile> snapshot)
      throws IOException {
    for (StoredFile file : snapshot) {
      if (isOwnFile(file)) {
        store.verify(file);
        try (DataInputStream input = new DataInputStream(store.openReader(file))) {
          dayStartSequence = input.readLong();
          sessions.readFrom(input);
        }
      }
    }
    decisions =
        StoreRuntime.load(
            "legacy_decisions",
            environment,
            store,
            runtime -> new DecisionPages(runtime, settings.decisionPageBits(), snapshot));
  }

  public static boolean isOwnFile(StoredFile file) {
    return file.name().equals(SESSIONS_FILE);
  }

  /** Blocking. */
  public void forEachDecision(DecisionVisitor visitor) throws IOException {
    for (long sequence = decisions.getFirstSequence();
        sequence < decisions.getNextSequence();
        sequence++) {
      byte stored = decisions.readDecision(sequence);
      visitor.visitDecision(
          sequence, StoredDecisions.getReasonCode(stored), StoredDecisions.mayBeOrder(stored));
    }
  }

  @Override
  public void applyRecord(BatchReader input, BatchWriter output) throws IOException {
    byte stored = decideRecord(input);
    decisions.append(stored);
    byte reason = StoredDecisions.getReasonCode(stored);
    boolean duplicate = LegacyRecordType.of(input) == LegacyRecordType.RETRY;
    reply
        .wrap(output.getBuffer(), output.getBodyOffset())
        .sequence(duplicate ? getOriginalSequence(input) : input.getSequence())
        .reason(reason)
        .duplicate(Flags.encode(duplicate));
    OutputRecords.endRecord(output, LegacyRecordType.REPLY);
    if (sessions.isOpen(input.getSessionId())) {
      addReply(input, reason);
    }
  }

  /** The audit record and the offline tools read the format of this build. */
  @Override
  public void emitRecord(BatchReader record, BatchWriter output) {
    emitted.wrap(record.getBuffer(), record.getBodyOffset(), ReplyDecoder.BLOCK_LENGTH, VERSION);
    if (emitted.duplicate() == 0) {
      StageOutputs.appendReply(output, emitted.reason());
    } else {
      StageOutputs.appendDuplicateReply(output, emitted.reason(), emitted.sequence());
    }
  }

  private void addReply(BatchReader input, byte reason) throws IOException {
    LegacyRecordType type = LegacyRecordType.of(input);
    if (type == LegacyRecordType.RETRY) {
      sessions.addDuplicate(reason, input);
    } else if (type == LegacyRecordType.ORDER_STATE) {
      addOrderState(input, reason);
    } else if (DETAIL_TYPES.contains(type)
        || (type == LegacyRecordType.DECISION && input.getBodyLength() > type.getBlockLength())) {
      sessions.addDetail(
          reason, type.getCode(), input.getBuffer(), input.getBodyOffset(), input.getBodyLength());
    } else {
      sessions.addDecision(reason);
    }
    if (input.isLastInRun() || sessions.isRunFull()) {
      sessions.finishRun(input, getStateHash() + input.getStreamDigest());
    }
  }

  /** Applies a record, and returns its byte of the {@link StoredDecisions}. */
  private byte decideRecord(BatchReader input) throws IOException {
    Buffer buffer = input.getBuffer();
    int offset = input.getBodyOffset();
    return switch (LegacyRecordType.of(input)) {
      case DECISION, DATED_DECISION ->
          StoredDecisions.encodeDecision(
              buffer.getByte(offset + DecisionDecoder.reasonEncodingOffset()));
      case RETRY -> StoredDecisions.encodeOtherRecord(getOriginalDecision(input));
      case ORDER_STATE ->
          StoredDecisions.mayBeOrder(decisions.readDecision(selectOrderSequence(input)))
              ? OK
              : StoredDecisions.encodeOtherRecord(LegacyReason.NOT_FOUND.code());
      case SESSION_OPENED -> {
        sessions.openSession(
            opened.wrap(buffer, offset, SessionOpenedDecoder.BLOCK_LENGTH, VERSION));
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
          DAY_PLANNED,
          DAY_STARTED,
          MIGRATION ->
          OK;
      default -> throw OutputRecords.createUnexpectedTypeError(input);
    };
  }

  private void addOrderState(BatchReader input, byte reason) throws IOException {
    if (reason != LegacyReason.OK.code()) {
      sessions.addDecision(reason);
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
    byte stored = decisions.readDecision(sequence);
    byte decision = StoredDecisions.getReasonCode(stored);
    byte status = orderState.getByte(OrderStateDecoder.statusEncodingOffset());
    if (decision != LegacyReason.OK.code()) {
      orderStateEncoder.status(OrderStatus.REJECTED.code()).decision(decision);
    } else if (status == OrderStatus.CANCELLED.code() && !StoredDecisions.isOrder(stored)) {
      orderStateEncoder.status(OrderStatus.CLOSED.code());
    }
    sessions.addDetail(reason, OrderStateEncoder.TEMPLATE_ID, orderState, 0, orderState.capacity());
  }

  private long selectOrderSequence(BatchReader input) throws IOException {
    return getEarlierSequence(input) == 0 || StoredDecisions.mayBeOrder(getOriginalDecision(input))
        ? getOriginalSequence(input)
        : getEarlierSequence(input);
  }

  private static long getEarlierSequence(BatchReader input) {
    int offset = input.getBodyOffset() + OrderStateDecoder.earlierSequenceEncodingOffset();
    return LegacyRecordType.of(input) == LegacyRecordType.ORDER_STATE
        ? input.getBuffer().getLong(offset)
        : 0;
  }

  private byte getOriginalDecision(BatchReader input) throws IOException {
    return decisions.readDecision(getOriginalSequence(input));
  }

  /** A {@code Retry} and an {@code OrderState} start with the original's sequence number. */
  private static long getOriginalSequence(BatchReader input) {
    return input
        .getBuffer()
        .getLong(input.getBodyOffset() + RetryDecoder.originalSequenceEncodingOffset());
  }

  @Override
  public long getStateHash() {
    return decisions.getStateHash() + sessions.getContentHash() + dayStartSequence;
  }

  @Override
  public void close() {
    decisions.close();
  }
}
