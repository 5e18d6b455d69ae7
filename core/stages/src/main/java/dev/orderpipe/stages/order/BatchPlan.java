package dev.orderpipe.stages.order;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.TextField;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.ForwardedRequest;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.RecordValidator;
import dev.orderpipe.protocol.record.RequestReader;
import dev.orderpipe.protocol.record.StageOutputs;
import java.util.Arrays;

/**
 * A batch, validated, hashed and decoded into columns, with the output that results if all its
 * requests are new. It depends on no state except the {@link HashKey}, so any thread can build it
 * at any time. It is reused, and grows to the size of the largest batch.
 */
final class BatchPlan {
  // The values of kinds.
  static final byte INVALID = 0;
  static final byte CONTROL = 1;
  static final byte DECISION_QUERY = 2;
  static final byte ORDER_QUERY = 3;

  /** This kind and all higher ones get a recorded decision. */
  static final byte TRANSFER = 4;

  static final byte ORDER = 5;
  static final byte CANCEL = 6;
  static final byte FILL = 7;

  /** Moves a key to the key space of venue events, because an ExecID can equal a ClOrdID. */
  static final long VENUE_KEY_MASK = 0x9e3779b97f4a7c15L;

  // By the code of a request's type. Tables, because a switch would be mispredicted.
  private static final byte[] KINDS = new byte[256];
  private static final RecordType[] OUTPUT_TYPES = new RecordType[256];

  static {
    defineRequest(RecordType.ORDER, ORDER, RecordType.NEW_ORDER);
    defineRequest(RecordType.CANCEL, CANCEL, RecordType.NEW_CANCEL);
    defineRequest(RecordType.MASS_CANCEL, CANCEL, RecordType.NEW_MASS_CANCEL);
    defineRequest(RecordType.FILL, FILL, RecordType.NEW_FILL);
    defineRequest(RecordType.DEPOSIT, TRANSFER, RecordType.NEW_DEPOSIT);
    defineRequest(RecordType.WITHDRAWAL, TRANSFER, RecordType.NEW_WITHDRAWAL);
    defineRequest(RecordType.SETTLEMENT, TRANSFER, RecordType.NEW_SETTLEMENT);
    defineRequest(RecordType.DECISION_QUERY, DECISION_QUERY, RecordType.DECISION);
    defineRequest(RecordType.ORDER_STATUS_QUERY, ORDER_QUERY, RecordType.DECISION);
  }

  private final RecordValidator validator = new RecordValidator();
  private final BatchWriter output = new BatchWriter(2 * BatchLayout.MAX_RECORD_BYTES);

  long firstSequence;
  int recordCount;

  // By the record's index in the batch.
  byte[] kinds = {};
  int[] sessionIds = {};
  int[] outputOffsets = {};

  // These are set only for a valid record with a request ID. Days are epoch days, or 0.
  long[] accounts = {};
  int[] days = {};
  int[] orderDays = {};
  boolean[] possibleResends = {};
  long[] keyHighs = {};
  int[] keyLows = {};
  long[] fingerprints = {};
  long[] tags = {};

  // The key of the order ID, or else of the request's own ID.
  long[] orderKeyHighs = {};
  int[] orderKeyLows = {};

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
      planRecord(batch, count++);
    }
    recordCount = count;
    batch.reset();
  }

  /**
   * Returns a batch in which the record at {@code index} starts at {@code outputOffsets[index]}.
   */
  BatchWriter getOutput() {
    return output;
  }

  private static void defineRequest(RecordType type, byte kind, RecordType outputType) {
    KINDS[type.getCode()] = kind;
    OUTPUT_TYPES[type.getCode()] = outputType;
  }

  private void planRecord(BatchReader input, int index) {
    if (index == kinds.length
        || output.getLength() + 2 * BatchLayout.MAX_RECORD_BYTES > output.getBuffer().capacity()) {
      ensureCapacity(index);
    }
    if (input.isFirstInRun()) {
      output.beginRun(input);
    }
    sessionIds[index] = input.getSessionId();
    outputOffsets[index] = output.getLength();
    Reason validationResult = validator.validate(input);
    if (validationResult != Reason.OK) {
      kinds[index] = INVALID;
      StageOutputs.appendDecision(output, validationResult, false, false);
    } else if (KINDS[input.getType()] == INVALID) {
      planControlRecord(input, index);
    } else {
      planRequest(validator.getRequest(), index);
    }
  }

  private void planControlRecord(BatchReader input, int index) {
    kinds[index] = CONTROL;
    output.copyRecord(input);
    if (input.getRecordType() == RecordType.CONFIGURE) {
      setHashKey(hashKey.applyConfigure(input.getBuffer(), input.getBodyOffset()));
    }
  }

  private void planRequest(RequestReader request, int index) {
    RecordType type = request.getType();
    byte kind = KINDS[type.getCode()];
    long account = request.getAccount();
    kinds[index] = kind;
    accounts[index] = account;
    days[index] = request.getEpochDay();
    orderDays[index] = request.getOrderEpochDay();
    possibleResends[index] = request.isPossibleResend();
    hashId(account, request.decodeId());
    keyHighs[index] = idHash.getFirstHalf() ^ (kind == FILL ? VENUE_KEY_MASK : 0);
    keyLows[index] = (int) idHash.getSecondHalf();
    if (type.hasOrderId()) {
      hashId(account, request.decodeOrderId());
    }
    long orderKeyHigh = idHash.getFirstHalf();
    long clientHash = request.getClientHash();
    orderKeyHighs[index] = orderKeyHigh;
    orderKeyLows[index] = (int) idHash.getSecondHalf();
    fingerprints[index] = Fingerprints.createFingerprint(request, type, orderKeyHigh);
    tags[index] = Fingerprints.createTags(request, type, orderKeyHigh, clientHash);
    if (kind < TRANSFER) {
      StageOutputs.appendDecision(output, Reason.NOT_FOUND, false, false);
    } else {
      appendForwardedRequest(request, index, clientHash);
    }
  }

  private void appendForwardedRequest(RequestReader request, int index, long clientHash) {
    TextField symbol = request.getSymbol();
    ForwardedRequest.append(
        output,
        OUTPUT_TYPES[request.getType().getCode()],
        request.getAccount(),
        idHash.getFirstHalf(),
        (int) idHash.getSecondHalf(),
        kinds[index] == FILL || orderDays[index] != TradingDays.NONE
            ? orderDays[index]
            : days[index],
        /* isPermanent= */ request.getEpochDay() == TradingDays.NONE,
        request.getQuantity(),
        request.getPriceOrAmount(),
        request.getSideCode(),
        symbol.getBuffer(),
        symbol.getOffset(),
        symbol.getLength(),
        clientHash);
  }

  private void hashId(long account, TextField id) {
    idHash.hash(account, id.getBuffer(), id.getOffset(), id.getLength());
  }

  private void setHashKey(HashKey key) {
    if (!key.equals(hashKey)) {
      hashKey = key;
      idHash = new SipHash128(key.high(), key.low());
    }
  }

  private void ensureCapacity(int index) {
    Buffer buffer = output.getBuffer();
    if (index < kinds.length) {
      buffer.wrap(Arrays.copyOf(buffer.byteArray(), 2 * buffer.capacity()));
      return;
    }
    int capacity = Math.max(64, 2 * index);
    buffer.wrap(
        Arrays.copyOf(buffer.byteArray(), buffer.capacity() + 2 * BatchLayout.MAX_RECORD_BYTES));
    kinds = Arrays.copyOf(kinds, capacity);
    sessionIds = Arrays.copyOf(sessionIds, capacity);
    outputOffsets = Arrays.copyOf(outputOffsets, capacity);
    accounts = Arrays.copyOf(accounts, capacity);
    days = Arrays.copyOf(days, capacity);
    orderDays = Arrays.copyOf(orderDays, capacity);
    possibleResends = Arrays.copyOf(possibleResends, capacity);
    keyHighs = Arrays.copyOf(keyHighs, capacity);
    keyLows = Arrays.copyOf(keyLows, capacity);
    fingerprints = Arrays.copyOf(fingerprints, capacity);
    tags = Arrays.copyOf(tags, capacity);
    orderKeyHighs = Arrays.copyOf(orderKeyHighs, capacity);
    orderKeyLows = Arrays.copyOf(orderKeyLows, capacity);
  }
}
