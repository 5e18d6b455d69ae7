package dev.orderpipe.multicast;

import dev.orderpipe.multicast.codec.MarksDecoder;
import dev.orderpipe.protocol.NodeId;

/** A sender's digest and upstream marks at one index, kept until the receiver can compare them. */
final class DigestVote {
  final long[] upstreamMarks = new long[NodeId.GROUP_SIZE];
  boolean isPending;
  long index;
  long digest;

  void copyFrom(MarksDecoder marks) {
    isPending = true;
    index = marks.highestIndex();
    digest = marks.digest();
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      // The digest says nothing about the sender's input beyond index.
      upstreamMarks[replicaIndex] = Math.min(index, marks.upstreamMarks(replicaIndex));
    }
  }
}
