package dev.orderpipe.node.status;

import dev.orderpipe.node.status.codec.StatusResponseDecoder;
import dev.orderpipe.node.status.codec.StatusResponseEncoder;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.NodeStatus;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Converts between {@link NodeStatus} and its message. */
final class StatusCodec {
  /** Keeps a response within the smallest datagram. */
  private static final int MAX_TEXT_BYTES = 160;

  private StatusCodec() {}

  static void encodeStatus(NodeStatus status, StatusResponseEncoder encoder) {
    NodeStatus.Assessment assessment = status.assessment();

    encoder
        .caughtUp(Flags.encode(status.caughtUp()))
        .leader(Flags.encode(status.leader()))
        .available(Flags.encode(status.available()))
        .view(status.view())
        .epoch(status.epoch())
        .appliedSequence(status.appliedSequence())
        .tradingDay(assessment.tradingDay())
        .tradingDaySequence(assessment.tradingDaySequence())
        .endOfDaySequence(assessment.endOfDaySequence())
        .lowDisk(Flags.encode(assessment.lowDisk()))
        .stalled(Flags.encode(assessment.stalled()));
    var digests = encoder.digestsCount(status.digests().size());
    status
        .digests()
        .forEach((sequence, digest) -> digests.next().sequence(sequence).digest(digest));
    var ejections = encoder.ejectionsCount(status.ejections().size());
    for (NodeStatus.Ejection ejection : status.ejections()) {
      ejections.next().nodeIndex((byte) ejection.node().index()).cause(ejection.cause());
    }
    encoder
        .detail(truncateText(status.detail()))
        .cause(truncateText(assessment.cause()))
        .warning(truncateText(assessment.warning()));
  }

  private static String truncateText(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return new String(bytes, 0, Math.min(bytes.length, MAX_TEXT_BYTES), StandardCharsets.UTF_8);
  }

  static NodeStatus decodeStatus(StatusResponseDecoder decoder) {
    SortedMap<Long, Long> digests = new TreeMap<>();
    for (var entry : decoder.digests()) {
      digests.put(entry.sequence(), entry.digest());
    }
    List<NodeStatus.Ejection> ejections = new ArrayList<>();
    for (var entry : decoder.ejections()) {
      ejections.add(new NodeStatus.Ejection(NodeId.ALL.get(entry.nodeIndex()), entry.cause()));
    }
    return new NodeStatus(
        decoder.caughtUp() != 0,
        decoder.leader() != 0,
        decoder.available() != 0,
        decoder.view(),
        decoder.epoch(),
        decoder.appliedSequence(),
        digests,
        ejections,
        decoder.detail(),
        new NodeStatus.Assessment(
            decoder.tradingDay(),
            decoder.tradingDaySequence(),
            decoder.endOfDaySequence(),
            decoder.lowDisk() != 0,
            decoder.stalled() != 0,
            decoder.cause(),
            decoder.warning()));
  }
}
