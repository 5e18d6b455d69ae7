package dev.orderpipe.feed.exchange;

import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.protocol.partition.HashRange;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.protocol.site.Site;
import dev.orderpipe.protocol.slot.SplitMessage.SplitUpdate;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The splits in one partition's log, including those that it shares with its ancestors.
 *
 * @param lastSequence the list is complete at least through this sequence number
 * @param splits oldest first, each with its child's addresses at the answering site
 */
public record SplitList(long lastSequence, List<SplitUpdate> splits) {
  private static final int SPLIT_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES + Site.ENCODED_BYTES;

  public SplitList {
    splits = List.copyOf(splits);
  }

  /** Returns the hashes that the splits before {@code sequence} have left to {@code partition}. */
  public HashRange computeRange(int partition, long sequence) {
    long firstHash = HashRange.ALL.firstHash();
    long lastHash = HashRange.ALL.lastHash();
    for (int index = 0; index < splits.size(); index++) {
      Split split = splits.get(index).split();
      int nextOwner =
          index + 1 < splits.size() ? splits.get(index + 1).split().parent() : partition;
      if (split.forkSequence() >= sequence) {
        break;
      } else if (split.child() == nextOwner) {
        firstHash = split.boundaryHash();
      } else {
        lastHash = split.boundaryHash() - 1;
      }
    }
    return new HashRange(firstHash, lastHash);
  }

  public void appendTo(BulkMessage message) {
    ByteBuffer output = ByteBuffer.allocate(Long.BYTES + splits.size() * SPLIT_BYTES);
    output.putLong(lastSequence);
    for (SplitUpdate update : splits) {
      Split split = update.split();
      output.putInt(split.parent()).putInt(split.child());
      update
          .childSite()
          .writeTo(output.putLong(split.boundaryHash()).putLong(split.forkSequence()));
    }
    int offset = message.claim(output.position());
    output.get(0, message.getArray(), offset, output.position());
  }

  static SplitList readFrom(BulkMessage message) {
    ByteBuffer input =
        ByteBuffer.wrap(message.getArray(), message.getOffset(), message.getLength());
    long lastSequence = input.getLong();
    List<SplitUpdate> splits = new ArrayList<>();
    while (input.hasRemaining()) {
      splits.add(
          new SplitUpdate(
              new Split(input.getInt(), input.getInt(), input.getLong(), input.getLong()),
              Site.readFrom(input)));
    }
    return new SplitList(lastSequence, splits);
  }
}
