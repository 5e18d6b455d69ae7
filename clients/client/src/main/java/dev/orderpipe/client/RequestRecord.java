package dev.orderpipe.client;

import static dev.orderpipe.protocol.Ranges.checkAtLeast;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.ByteArrays;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.TradingDays;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.RecordType;
import java.util.Objects;

/** The encoded content of a {@link Request}, and the partition that it addresses. */
public abstract sealed class RequestRecord permits CommandRequest {
  // A saved request is its account, its partition, its trading day and its record.
  private static final int SAVED_PARTITION_OFFSET = Long.BYTES;
  private static final int SAVED_DAY_OFFSET = SAVED_PARTITION_OFFSET + Integer.BYTES;
  private static final int SAVED_RECORD_OFFSET = SAVED_DAY_OFFSET + Integer.BYTES;

  /** The length of the array that {@link #saveTo} needs. */
  public static final int SAVED_BYTES = SAVED_RECORD_OFFSET + BatchLayout.MAX_RECORD_BYTES;

  static final int BODY_OFFSET = BatchLayout.RECORD_HEADER_BYTES;

  static final int ALL_PARTITIONS = -2;

  private static final int PARTITION_OF_ACCOUNT = -1;

  final Buffer record = new Buffer(BatchLayout.MAX_RECORD_BYTES);
  final TextArgument symbolArgument = new TextArgument("symbol", Limits.MAX_SYMBOL_LENGTH);
  final TextArgument clientArgument = new TextArgument("client", Limits.MAX_ID_LENGTH);
  RecordType type = RecordType.UNKNOWN;
  int tradingDay;

  private long account;
  private int partition;

  RequestRecord() {}

  /**
   * Addresses a command that names no account; call it after setting the content. A partition that
   * is split before it logs the command does not pass it on; see {@link #setAllPartitions}.
   */
  public Request setPartition(int partition) {
    checkAtLeast("partition", partition, 0);
    return setAddress(partition);
  }

  /**
   * Like {@link #setPartition}, for every partition, including one that a split creates meanwhile.
   * The result is that of the first partition that has not accepted the command, or of partition 0.
   */
  public Request setAllPartitions() {
    return setAddress(ALL_PARTITIONS);
  }

  public RecordType getType() {
    return type;
  }

  /**
   * Appends the encoded request to {@code batch}, for a tool that builds a log without a cluster.
   */
  public void appendTo(BatchWriter batch) {
    batch.appendRecord(
        type.getCode(), record, BODY_OFFSET, BatchLayout.getRecordLength(record, 0) - BODY_OFFSET);
  }

  /** Copies the request without allocating, so that another thread can submit it. */
  public void saveTo(byte[] target) {
    saveTo(target, 0);
  }

  /** Like {@link #saveTo(byte[])}, at {@code offset}. Returns the offset after the copy. */
  public int saveTo(byte[] target, int offset) {
    int length = BatchLayout.getRecordLength(record, 0);
    ByteArrays.putLong(target, offset, account);
    ByteArrays.putInt(target, offset + SAVED_PARTITION_OFFSET, partition);
    ByteArrays.putInt(target, offset + SAVED_DAY_OFFSET, tradingDay);
    System.arraycopy(record.byteArray(), 0, target, offset + SAVED_RECORD_OFFSET, length);
    return offset + SAVED_RECORD_OFFSET + length;
  }

  /**
   * Makes this the request that was saved to {@code source}. It may be submitted, but not amended.
   */
  public Request restoreFrom(byte[] source) {
    restoreFrom(source, 0);
    return (Request) this;
  }

  /** Like {@link #restoreFrom(byte[])}, at {@code offset}. Returns the offset after the request. */
  public int restoreFrom(byte[] source, int offset) {
    account = ByteArrays.getLong(source, offset);
    partition = ByteArrays.getInt(source, offset + SAVED_PARTITION_OFFSET);
    tradingDay = ByteArrays.getInt(source, offset + SAVED_DAY_OFFSET);
    record.putBytes(0, source, offset + SAVED_RECORD_OFFSET, BODY_OFFSET);
    int length = BatchLayout.getRecordLength(record, 0);
    record.putBytes(0, source, offset + SAVED_RECORD_OFFSET, length);
    type = RecordType.fromCode(BatchLayout.getRecordType(record, 0));
    return offset + SAVED_RECORD_OFFSET + length;
  }

  /** Returns a partition of {@code map}, or {@link #ALL_PARTITIONS}. */
  int selectPartition(PartitionMap map) {
    if (type == RecordType.UNKNOWN) {
      throw new IllegalArgumentException("the request has no content");
    }
    if (partition >= 0) {
      return Objects.checkIndex(partition, map.getPartitionCount());
    }
    if (partition == ALL_PARTITIONS) {
      return partition;
    }
    if (isPartitionWideCommand()) {
      if (map.getInitialCount() == 1 && hasSameEffectInEachPartition()) {
        // A program that was written for one partition means the whole cluster, also after a split.
        return ALL_PARTITIONS;
      } else if (map.getPartitionCount() > 1) {
        throw new IllegalArgumentException("a command that names no account needs a partition");
      }
    }
    return map.getPartition(account);
  }

  /** Returns the account or the group that selects the partition, or 0. */
  public long getAccount() {
    return account;
  }

  /** Returns the encoded record, which starts at offset 0. */
  Buffer getRecord() {
    return record;
  }

  int getTradingDay() {
    return tradingDay;
  }

  /** {@code account} selects the partition. A group's ID selects that of its accounts. */
  Request finishRecord(RecordType type, int bodyLength, long account) {
    BatchLayout.putRecordHeader(record, 0, type.getCode(), bodyLength);
    this.type = type;
    this.account = account;
    tradingDay = TradingDays.NONE;
    partition = PARTITION_OF_ACCOUNT;
    return (Request) this;
  }

  /** The firm's budget is divided among the partitions, and each has its own list of controls. */
  private boolean hasSameEffectInEachPartition() {
    return type != RecordType.EXPOSURE_LIMIT && type != RecordType.CONTROL_QUERY;
  }

  private Request setAddress(int address) {
    if (!isPartitionWideCommand()) {
      throw new IllegalStateException("the request's account determines its partition");
    }
    partition = address;
    return (Request) this;
  }

  private boolean isPartitionWideCommand() {
    return account == 0
        && (type.getSender() == RecordType.Sender.OPERATOR
            || type == RecordType.REFERENCE_PRICE
            || type == RecordType.INSTRUMENT_QUERY);
  }
}
