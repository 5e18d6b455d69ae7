package dev.orderpipe.benchmarks.storage;

import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.ConfigureEncoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.SessionOpenedEncoder;
import dev.orderpipe.protocol.record.StageOutputs;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.SplittableRandom;

/**
 * Generates the order stage's output, all of which the risk stage must accept. While it funds every
 * account and opens the orders, it also closes some, so that the compiler sees every path.
 */
abstract class ForwardedTraffic {
  static final int BATCH_SIZE = 200;
  private static final int SESSION_COUNT = 10;
  private static final int RUN_LENGTH = BATCH_SIZE / SESSION_COUNT;
  private static final int HOT_ACCOUNT_COUNT = 100;

  /** The timestamps are those of 1,000,000 requests per second. */
  private static final int MICROS_PER_REQUEST = 1;

  static final int EPOCH_DAY = 20_828;

  final SplittableRandom random = new SplittableRandom();
  final BatchWriter batch = new BatchWriter(Limits.MAX_DATAGRAM_BYTES);
  final int accountCount;
  final int targetOrderCount;
  int openOrderCount;
  int fundedAccountCount;

  private final BatchReader reader = new BatchReader();
  private final int hotPercent;
  private boolean isFilled;
  private long sequence;
  private long requestNumber;

  /** {@code hotPercent} of the requests are those of a few accounts. */
  ForwardedTraffic(int accountCount, int targetOrderCount, int hotPercent) {
    this.accountCount = accountCount;
    this.targetOrderCount = targetOrderCount;
    this.hotPercent = hotPercent;
  }

  /** Returns whether the state has reached its size. */
  final boolean isFilled() {
    return isFilled;
  }

  /** Returns the first batch, which has only control entries. */
  final BatchReader createFirstBatch() {
    batch.beginBatch(1, 0);
    batch.beginRun(Sessions.SEQUENCER, 0, 0);
    new ConfigureEncoder()
        .wrap(batch.getBuffer(), batch.getBodyOffset())
        .partitionCount(1)
        .accountCount(accountCount)
        .maxOpenOrders(Limits.MAX_OPEN_ORDERS);
    batch.endRecord(RecordType.CONFIGURE);
    StageOutputs.appendDaysChanged(batch, EPOCH_DAY, 1);
    for (int sessionId = 1; sessionId <= SESSION_COUNT; sessionId++) {
      byte[] address = Addresses.encode(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      int offset = batch.getBodyOffset();
      new SessionOpenedEncoder()
          .wrap(batch.getBuffer(), offset)
          .sessionId(sessionId)
          .port(sessionId);
      offset += SessionOpenedEncoder.addressEncodingOffset();
      batch.getBuffer().putBytes(offset, address, 0, address.length);
      batch.endRecord(RecordType.SESSION_OPENED);
    }
    sequence = 2 + SESSION_COUNT;
    return reader.wrap(batch.getBuffer(), 0, batch.getLength());
  }

  /** Returns the next batch, which is valid until the next call. */
  final BatchReader createBatch() {
    batch.beginBatch(sequence + 1, sequence * MICROS_PER_REQUEST);
    for (int sessionId = 1; sessionId <= SESSION_COUNT; sessionId++) {
      batch.beginRun(sessionId, requestNumber, requestNumber - RUN_LENGTH);
      for (int i = 0; i < RUN_LENGTH; i++) {
        isFilled |= fundedAccountCount == accountCount && openOrderCount >= targetOrderCount;
        appendNextRecord();
      }
    }
    sequence += BATCH_SIZE;
    requestNumber += RUN_LENGTH;
    return reader.wrap(batch.getBuffer(), 0, batch.getLength());
  }

  abstract void appendNextRecord();

  /** Returns the number of a funded account, from 1. */
  final int selectAccount() {
    boolean isHot = random.nextInt(100) < hotPercent;
    return 1
        + random.nextInt(Math.min(fundedAccountCount, isHot ? HOT_ACCOUNT_COUNT : accountCount));
  }

  final boolean shouldFundAccount() {
    return fundedAccountCount == 0 || (fundedAccountCount < accountCount && random.nextBoolean());
  }

  static int toKeyLow(long key) {
    return (int) (key >>> Short.SIZE);
  }
}
