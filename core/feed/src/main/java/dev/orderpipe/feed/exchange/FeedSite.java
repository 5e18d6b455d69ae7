package dev.orderpipe.feed.exchange;

import dev.orderpipe.feed.message.FetchResponseDecoder;
import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.transport.TransportSettings;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * The site from which a subscriber reads, as the newest answer of one of its sequencers names it.
 *
 * @param sequencers by slot, in the slot table of {@code slotTableVersion}
 * @param otherSequencers those of the other site; empty if there is none
 */
record FeedSite(
    long siteId,
    long timelineId,
    boolean isStandby,
    int slotTableVersion,
    List<InetSocketAddress> sequencers,
    List<InetSocketAddress> otherSequencers) {
  static FeedSite createInitial(TransportSettings settings) {
    return new FeedSite(
        settings.siteId(),
        0,
        /* isStandby= */ false,
        settings.slotTable().getVersion(),
        settings.nodeAddresses().subList(0, NodeId.GROUP_SIZE),
        List.of());
  }

  /**
   * Returns this instance unless {@code answer} has news. Only a current primary replaces a site.
   */
  FeedSite applyAnswer(FetchResponseDecoder answer) {
    boolean isSameSite = answer.siteId() == siteId;
    boolean isAnswerOfStandby = answer.standby() != 0;
    if (answer.timelineId() < timelineId
        || (!isSameSite && (isAnswerOfStandby || !hasOtherSite()))) {
      return this;
    }
    boolean hasNewerTable = !isSameSite || answer.slotTableVersion() > slotTableVersion;
    int otherOffset = FetchResponseDecoder.otherAddressesEncodingOffset();
    List<InetSocketAddress> others =
        answer.otherPorts(0) == 0
            ? List.of()
            : decodeAddresses(answer, otherOffset, answer::otherPorts);
    if (!hasNewerTable
        && answer.timelineId() == timelineId
        && others.equals(otherSequencers)
        && isAnswerOfStandby == isStandby) {
      return this;
    }
    return new FeedSite(
        answer.siteId(),
        answer.timelineId(),
        isAnswerOfStandby,
        hasNewerTable ? answer.slotTableVersion() : slotTableVersion,
        hasNewerTable
            ? decodeAddresses(answer, FetchResponseDecoder.addressesEncodingOffset(), answer::ports)
            : sequencers,
        others);
  }

  boolean hasOtherSite() {
    return !otherSequencers.isEmpty();
  }

  private static List<InetSocketAddress> decodeAddresses(
      FetchResponseDecoder answer, int fieldOffset, IntUnaryOperator ports) {
    List<InetSocketAddress> addresses = new ArrayList<>(NodeId.GROUP_SIZE);
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      addresses.add(
          Addresses.decode(
              answer.buffer(),
              answer.offset() + fieldOffset + replicaIndex * Addresses.LENGTH,
              ports.applyAsInt(replicaIndex)));
    }
    return addresses;
  }
}
