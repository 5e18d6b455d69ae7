package dev.orderpipe.protocol.partition;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.SplitCommittedDecoder;
import dev.orderpipe.protocol.record.SplitCommittedEncoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The content of a {@code SplitCommitted} record, which is the first one that the logs of a parent
 * and its child do not share. Their two records differ only in {@code isChild}.
 *
 * @param mapVersion the version of the {@link PartitionMap} with this split
 * @param parentRange the parent's hashes before the split
 * @param boundaryHash the child's first hash
 */
public record SplitCommit(
    SplitPlan plan, int mapVersion, HashRange parentRange, long boundaryHash, boolean isChild) {
  /** Decodes the record that {@code batch} is on. */
  public static SplitCommit decodeRecord(BatchReader batch) {
    return decodeBody(batch.getBuffer(), batch.getBodyOffset(), batch.getBodyLength());
  }

  public static SplitCommit decodeBody(Buffer buffer, int offset, int length) {
    int blockLength = SplitCommittedDecoder.BLOCK_LENGTH;
    SplitCommittedDecoder record =
        new SplitCommittedDecoder()
            .wrap(buffer, offset, blockLength, SplitCommittedDecoder.SCHEMA_VERSION);
    return new SplitCommit(
        SplitPlan.readFrom(wrapBytes(buffer, offset + blockLength, length - blockLength)),
        record.mapVersion(),
        new HashRange(record.firstHash(), record.lastHash()),
        record.boundaryHash(),
        record.isChild() != 0);
  }

  public void appendRecord(BatchWriter batch) {
    int offset = batch.getBodyOffset();
    int blockLength = SplitCommittedEncoder.BLOCK_LENGTH;
    new SplitCommittedEncoder()
        .wrap(batch.getBuffer(), offset)
        .mapVersion(mapVersion)
        .firstHash(parentRange.firstHash())
        .lastHash(parentRange.lastHash())
        .boundaryHash(boundaryHash)
        .isChild(Flags.encode(isChild));
    ByteBuffer output =
        wrapBytes(
            batch.getBuffer(), offset + blockLength, BatchLayout.MAX_BODY_BYTES - blockLength);
    plan.writeTo(output);
    batch.endRecord(SplitCommittedEncoder.TEMPLATE_ID, output.position() - offset);
  }

  /** Returns the partition whose log has this record. */
  public int getPartition() {
    return isChild ? plan.child() : plan.parent();
  }

  /** Returns the hashes that {@link #getPartition} owns from this record on. */
  public HashRange getOwnedRange() {
    return isChild
        ? new HashRange(boundaryHash, parentRange.lastHash())
        : new HashRange(parentRange.firstHash(), boundaryHash - 1);
  }

  /** {@code sequence} is that of this record. */
  public Split toSplit(long sequence) {
    return new Split(plan.parent(), plan.child(), boundaryHash, sequence - 1);
  }

  private static ByteBuffer wrapBytes(Buffer buffer, int offset, int length) {
    return ByteBuffer.wrap(buffer.byteArray(), offset, length).order(ByteOrder.LITTLE_ENDIAN);
  }
}
