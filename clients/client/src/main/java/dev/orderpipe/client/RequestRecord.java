package dev.orderpipe.client;

import static dev.orderpipe.protocol.Ranges.checkAtLeast;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.ByteArrays;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Partitions;
import dev.orderpipe.protocol.TradingDays;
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
   * Addresses a command that names no account; call it after setting the content. Such a command
   * has to be submitted to each partition.
   */
  public Request setPartition(int partition) {
    if (!isPartitionWideCommand()) {
      throw new IllegalStateException("the request's account determines its partition");
    }
    checkAtLeast("partition", partition, 0);
    this.partition = partition;
    return (Request) this;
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
    ByteArrays.putLong(target, 0, account);
    ByteArrays.putInt(target, SAVED_PARTITION_OFFSET, partition);
    ByteArrays.putInt(target, SAVED_DAY_OFFSET, tradingDay);
    System.arraycopy(
        record.byteArray(), 0, target, SAVED_RECORD_OFFSET, BatchLayout.getRecordLength(record, 0));
  }

  /**
   * Makes this the request that was saved to {@code source}. It may be submitted, but not amended.
   */
  public Request restoreFrom(byte[] source) {
    account = ByteArrays.getLong(source, 0);
    partition = ByteArrays.getInt(source, SAVED_PARTITION_OFFSET);
    tradingDay = ByteArrays.getInt(source, SAVED_DAY_OFFSET);
    record.putBytes(0, source, SAVED_RECORD_OFFSET, BODY_OFFSET);
    record.putBytes(0, source, SAVED_RECORD_OFFSET, BatchLayout.getRecordLength(record, 0));
    type = RecordType.fromCode(BatchLayout.getRecordType(record, 0));
    return (Request) this;
  }

  int selectPartition(int partitionCount) {
    if (type == RecordType.UNKNOWN) {
      throw new IllegalArgumentException("the request has no content");
    }
    if (partition != PARTITION_OF_ACCOUNT) {
      return Objects.checkIndex(partition, partitionCount);
    }
    if (partitionCount > 1 && isPartitionWideCommand()) {
      throw new IllegalArgumentException("a command that names no account needs a partition");
    }
    return Partitions.getPartition(account, partitionCount);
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

  private boolean isPartitionWideCommand() {
    return account == 0
        && (type.getSender() == RecordType.Sender.OPERATOR
            || type == RecordType.REFERENCE_PRICE
            || type == RecordType.INSTRUMENT_QUERY);
  }
}
