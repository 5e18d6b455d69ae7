package dev.orderpipe.recorder;

import dev.orderpipe.feed.exchange.FeedEnvelope;
import dev.orderpipe.feed.exchange.SplitList;
import dev.orderpipe.feed.exchange.TicketTable;
import dev.orderpipe.feed.format.AuditBlocks;
import dev.orderpipe.feed.format.BlockEncoder;
import dev.orderpipe.feed.message.FetchResponseEncoder;
import dev.orderpipe.feed.message.FetchStatus;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.site.Site;
import dev.orderpipe.protocol.site.SiteMap;
import dev.orderpipe.protocol.transport.SlotChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicLong;

/** Encodes and signs the answers to one feed request after another. Not thread-safe. */
final class ResponseEncoder {
  private static final int HEADER_BYTES = FetchResponseEncoder.BLOCK_LENGTH;

  private final FetchResponseEncoder header =
      new FetchResponseEncoder().wrap(new Buffer(HEADER_BYTES), 0);
  private final BlockEncoder blocks = new BlockEncoder();
  private final FeedEnvelope envelope;
  private final AuditEntryRing ring;
  private final AtomicLong sentBytes;
  private long nextNonce;
  private int headerOffset;

  ResponseEncoder(FeedEnvelope envelope, AuditEntryRing ring, AtomicLong sentBytes) {
    this.sentBytes = sentBytes;
    this.envelope = envelope;
    this.ring = ring;
  }

  /** Reads the version first, because a new table's addresses are published before it. */
  void beginExchange(long nonce, SlotChannel slots) {
    nextNonce = nonce;
    header.slotTableVersion(slots.getTable().getVersion());
    int offset = FetchResponseEncoder.addressesEncodingOffset();
    for (NodeId node : NodeId.getGroup(Role.SEQUENCER)) {
      InetSocketAddress address = slots.getAddress(node);
      header.ports(node.replicaIndex(), address.getPort());
      header
          .buffer()
          .putBytes(
              offset + node.replicaIndex() * Addresses.LENGTH,
              Addresses.encode(address),
              0,
              Addresses.LENGTH);
    }
    encodeSites(slots.getSiteMap(), slots.getSiteId());
  }

  private void encodeSites(SiteMap map, long siteId) {
    header
        .siteId(siteId)
        .timelineId(map.timeline().id())
        .standby(Flags.encode(!map.isPrimary(siteId)));
    Site other = map.getOtherSite(siteId);
    for (int replicaIndex = 0; replicaIndex < NodeId.GROUP_SIZE; replicaIndex++) {
      header.otherPorts(
          replicaIndex, other.exists() ? other.getSequencerAddress(replicaIndex).getPort() : 0);
      if (other.exists()) {
        header
            .buffer()
            .putBytes(
                FetchResponseEncoder.otherAddressesEncodingOffset()
                    + replicaIndex * Addresses.LENGTH,
                Addresses.encode(other.getSequencerAddress(replicaIndex)),
                0,
                Addresses.LENGTH);
      }
    }
  }

  /** Answers a request for a ticket. */
  void encodeTicket(BulkMessage message, TicketTable tickets) throws IOException {
    long ticket = tickets.issueTicket(nextNonce);
    envelope.beginMessage(message, nextNonce);
    int offset = message.claim(Long.BYTES);
    new Buffer(message.getArray()).putLong(offset, ticket);
    envelope.signMessage(message);
  }

  void encodeSplits(BulkMessage message, SplitList splits) {
    envelope.beginMessage(message, nextNonce);
    splits.appendTo(message);
    envelope.signMessage(message);
  }

  void beginAnswer(BulkMessage message) {
    envelope.beginMessage(message, nextNonce);
    headerOffset = message.claim(HEADER_BYTES);
  }

  /**
   * Appends the ring's entries from the one with {@code sequence} on, until they reach {@code
   * lastSequence} or {@code minBytes}. Returns their last sequence number, or 0 if the ring lacks
   * {@code sequence}.
   */
  long copyFromRing(long sequence, long lastSequence, int minBytes, BulkMessage message) {
    long number = ring.findEntry(sequence);
    if (number == AuditEntryRing.NOT_FOUND || ring.getFirstSequence(number) > sequence) {
      return 0;
    }
    int offset = message.claim(AuditBlocks.HEADER_BYTES);
    int previousLength = message.getLength();
    if (ring.copyEntries(number, lastSequence, minBytes, message) == 0) {
      message.trim(0, AuditBlocks.HEADER_BYTES);
      return 0;
    }
    return blocks.putUncompressedHeader(
        message.getArray(), offset, message.getLength() - previousLength);
  }

  void finishAnswer(BulkMessage message, FetchStatus status, long nextSequence, long lastSequence) {
    header.status(status).nextSequence(nextSequence).lastSequence(lastSequence);
    header.buffer().getBytes(0, message.getArray(), headerOffset, HEADER_BYTES);
    envelope.signMessage(message);
    sentBytes.addAndGet(message.getLength());
    nextNonce++;
  }
}
