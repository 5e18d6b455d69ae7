package dev.orderpipe.multicast;

import dev.orderpipe.multicast.codec.MarksDecoder;
import dev.orderpipe.protocol.NodeId;

/** A sender's digest and upstream marks at one index, kept until the receiver can compare them. */
final class Vote {
  final long[] upstreamMarks = new long[NodeId.GROUP_SIZE];
  boolean isPending;
  long index;
  long digest;

  void copyFrom(MarksDecoder marks) {
    isPending = true;
    index = marks.highestIndex();
    digest = marks.digest();
    for (int slot = 0; slot < NodeId.GROUP_SIZE; slot++) {
      // The digest says nothing about the sender's input beyond index.
      upstreamMarks[slot] = Math.min(index, marks.upstreamMarks(slot));
    }
  }
}
