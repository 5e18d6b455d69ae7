package dev.orderpipe.stages.order;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.CommandAccounts;
import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RecordValidator;
import dev.orderpipe.protocol.record.RequestReader;
import dev.orderpipe.protocol.record.RequestVariants;
import dev.orderpipe.protocol.record.StageOutputs;
import dev.orderpipe.protocol.record.TimeInForce;
import java.util.Arrays;

/**
 * A batch, validated, hashed and decoded into rows, with the output that results if all its
 * requests are new. It depends on no state except the {@link HashKey}, so any thread can build it
 * at any time. It is reused, and grows to the size of the largest batch.
 */
final class BatchPlan {
  /** Moves a key to the key space of venue events, because an ExecID can equal a ClOrdID. */
  static final long VENUE_KEY_MASK = 0x9e3779b97f4a7c15L;

  /** Holds a run header and a record, with the bytes that an encoder may overwrite after it. */
  private static final int OUTPUT_RESERVE_BYTES = 2 * BatchLayout.MAX_RECORD_BYTES;

  // By the code of a request's type. Tables, because a switch would be mispredicted.
  private static final byte[] KINDS = new byte[256];
  private static final RecordType[] OUTPUT_TYPES = new RecordType[256];

  static {
    for (RecordType type : RecordType.values()) {
      if (type.isDecidedRequest()) {
        defineRequest(type, selectKind(type), RecordType.valueOf("NEW_" + type.name()));
      }
    }
    defineRequest(RecordType.DECISION_QUERY, PlannedRecord.DECISION_QUERY, RecordType.DECISION);
    defineRequest(RecordType.ORDER_STATUS_QUERY, PlannedRecord.ORDER_QUERY, RecordType.DECISION);
  }

  private final RecordValidator validator = new RecordValidator();
  private final BatchWriter output = new BatchWriter(OUTPUT_RESERVE_BYTES);
  private final RequestReader request = new RequestReader();

  long firstSequence;
  int recordCount;

  /** The first {@link #recordCount} are in use. */
  PlannedRecord[] records = {};

  /** Beyond this length, the output has less than its reserve. */
  private int outputLimit;

  private HashKey hashKey = HashKey.NONE;
  private SipHash128 idHash = new SipHash128(0, 0);

  /** Plans {@code batch}, and leaves its cursor before the first record. */
  void build(BatchReader batch, HashKey initialKey) {
    setHashKey(initialKey);
    firstSequence = batch.getFirstSequence();
    output.beginBatch(firstSequence, 0);
    batch.reset();
    int count = 0;
    while (batch.next()) {
      if (count == records.length) {
        addRecords();
      }
      planRecord(batch, records[count++]);
    }
    recordCount = count;
    batch.reset();
  }

  /** Returns a batch with one record per input record, each at its {@code outputOffset}. */
  BatchWriter getOutput() {
    return output;
  }

  private static byte selectKind(RecordType type) {
    return switch (type) {
      case ORDER -> PlannedRecord.ORDER;
      case CANCEL, MASS_CANCEL -> PlannedRecord.CANCEL;
      default -> type.isVenueEvent() ? PlannedRecord.VENUE_EVENT : PlannedRecord.TRANSFER;
    };
  }

  private static void defineRequest(RecordType type, byte kind, RecordType outputType) {
    KINDS[type.getCode()] = kind;
    OUTPUT_TYPES[type.getCode()] = outputType;
  }

  private void planRecord(BatchReader input, PlannedRecord record) {
    if (output.getLength() > outputLimit) {
      doubleOutputCapacity();
    }
    if (input.isFirstInRun()) {
      output.beginRun(input);
    }
    record.sessionId = input.getSessionId();
    record.outputOffset = output.getLength();
    record.kind = KINDS[input.getType()];
    if (record.kind != PlannedRecord.INVALID && request.wrap(input).isValid()) {
      record.sequence = input.getSequence();
      hashRequest(record);
      planOutput(input, record);
    } else {
      planOtherRecord(input, record);
    }
  }

  private void planOtherRecord(BatchReader input, PlannedRecord record) {
    Reason validationResult = validator.validate(input);
    record.account =
        validationResult == Reason.OK
            ? CommandAccounts.findAccount(
                input.getRecordType(), input.getBuffer(), input.getBodyOffset())
            : CommandAccounts.NO_ACCOUNT;
    record.hasAccount = record.account != CommandAccounts.NO_ACCOUNT;
    if (validationResult == Reason.OK && input.getRecordType() == RecordType.GATEWAY_REJECTION) {
      validationResult = Reason.GATEWAY_REJECTED;
    }
    if (validationResult != Reason.OK) {
      record.kind = PlannedRecord.INVALID;
      StageOutputs.appendDecision(output, validationResult, false, false);
      return;
    }
    record.kind = PlannedRecord.CONTROL;
    output.copyRecord(input);
    if (input.getRecordType() == RecordType.CONFIGURE) {
      setHashKey(hashKey.applyConfigure(input.getBuffer(), input.getBodyOffset()));
    }
  }

  private void hashRequest(PlannedRecord record) {
    RequestReader request = this.request;
    SipHash128 idHash = this.idHash;
    record.hasAccount = true;
    record.account = request.getAccount();
    record.day = request.getEpochDay();
    record.orderDay = request.getOrderEpochDay();
    record.isPossibleResend = request.isPossibleResend();
    record.isExpired = request.isExpired();
    idHash.hash(record.account, request.getIdWords(), request.getIdLength());
    record.keyHigh =
        idHash.getFirstHalf() ^ (record.kind == PlannedRecord.VENUE_EVENT ? VENUE_KEY_MASK : 0);
    record.keyLow = (int) idHash.getSecondHalf();
    if (request.getOrderIdLength() > 0) {
      idHash.hash(record.account, request.getOrderIdWords(), request.getOrderIdLength());
    }
    record.orderKeyHigh = idHash.getFirstHalf();
    record.orderKeyLow = (int) idHash.getSecondHalf();
  }

  private void planOutput(BatchReader input, PlannedRecord record) {
    RequestReader request = this.request;
    long clientHash = request.getClientHash();
    Fingerprints.hashValues(request, input.getType(), clientHash, record);
    if (record.kind < PlannedRecord.TRANSFER) {
      StageOutputs.appendDecision(output, Reason.NOT_FOUND, false, false);
      return;
    }
    boolean forwardsOrderDay =
        record.kind == PlannedRecord.VENUE_EVENT || record.orderDay != TradingDays.NONE;
    ForwardedRequest.append(
        output,
        OUTPUT_TYPES[input.getType()],
        record.account,
        record.orderKeyHigh,
        record.orderKeyLow,
        forwardsOrderDay ? record.orderDay : record.day,
        forwardsOrderDay,
        /* isPermanent= */ record.day == TradingDays.NONE,
        request.getQuantity(),
        request.getPriceOrAmount(),
        request.getSideCode(),
        input.getBuffer(),
        request.getSymbolOffset(),
        request.getSymbolLength(),
        clientHash);
    if (request.getVariant() != 0 || input.getType() == RecordType.REPLACE.getCode()) {
      planExtension(record, request.getVariant());
    }
  }

  private void planExtension(PlannedRecord record, int variant) {
    ForwardedRequest.appendExtension(
        output, record.outputOffset, variant, record.keyHigh, record.keyLow, record.day);
    if (record.kind == PlannedRecord.ORDER
        && RequestVariants.getTimeInForce(variant) == TimeInForce.GTC) {
      record.kind = PlannedRecord.GTC_ORDER;
    }
  }

  private void setHashKey(HashKey key) {
    if (!key.equals(hashKey)) {
      hashKey = key;
      idHash = new SipHash128(key.high(), key.low());
    }
  }

  private void addRecords() {
    int oldCount = records.length;
    records = Arrays.copyOf(records, Math.max(64, 2 * oldCount));
    for (int i = oldCount; i < records.length; i++) {
      records[i] = new PlannedRecord(i);
    }
  }

  private void doubleOutputCapacity() {
    Buffer buffer = output.getBuffer();
    buffer.wrap(Arrays.copyOf(buffer.byteArray(), 2 * buffer.capacity()));
    outputLimit = buffer.capacity() - OUTPUT_RESERVE_BYTES;
  }
}
