package dev.orderpipe.feed.exchange;

import dev.orderpipe.feed.format.BlockCursor;
import dev.orderpipe.feed.message.FetchRequestEncoder;
import dev.orderpipe.feed.message.FetchResponseDecoder;
import dev.orderpipe.feed.message.FetchStatus;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Network;
import dev.orderpipe.protocol.Addresses;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.transport.TransportSettings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/** Fetches decided entries from the sequencers of one partition. Blocking, and not thread-safe. */
public final class FeedClient {
  /**
   * One sequencer's answer.
   *
   * @param nextSequence where its record resumes, if the status is {@code ABSENT}
   * @param lastSequence its newest confirmed decision
   * @param entries may start before the requested sequence number; valid until the next fetch
   */
  public record Answer(
      FetchStatus status, long nextSequence, long lastSequence, BlockCursor entries) {}

  private final BulkMessage response = new BulkMessage();
  private final BlockCursor entries = new BlockCursor();
  private final Environment environment;
  private final ClientExchange exchange;
  private final List<InetSocketAddress> addresses;
  private final long subscriberId;
  private int slotTableVersion;
  private int timeoutMs = Network.BULK_TIMEOUT_MS;

  public FeedClient(Environment environment, TransportSettings settings, Key feedKey) {
    this.environment = environment;
    exchange = ClientExchange.forFeed(feedKey, settings.clusterId(), settings.partition());
    addresses = new ArrayList<>(settings.nodeAddresses().subList(0, NodeId.GROUP_SIZE));
    slotTableVersion = settings.slotTable().getVersion();
    subscriberId = environment.getRandom().nextLong();
  }

  /** Returns the newest address of the sequencer in {@code slot} that any answer has named. */
  public InetSocketAddress getAddress(int slot) {
    return addresses.get(slot);
  }

  /**
   * Fetches entries from {@code sequence} on, and waits up to {@code maxWaitMs} for its decision.
   */
  public Answer fetchEntries(InetSocketAddress sequencer, long sequence, int maxWaitMs)
      throws IOException {
    Buffer request = new Buffer(FetchRequestEncoder.BLOCK_LENGTH);
    new FetchRequestEncoder()
        .wrap(request, 0)
        .subscriberId(subscriberId)
        .sequence(sequence)
        .maxWaitMs(maxWaitMs);
    exchange.exchange(environment, sequencer, request.byteArray(), response, timeoutMs);
    FetchResponseDecoder header =
        new FetchResponseDecoder()
            .wrap(
                new Buffer(response.getArray()),
                response.getOffset(),
                FetchResponseDecoder.BLOCK_LENGTH,
                FetchResponseDecoder.SCHEMA_VERSION);
    if (header.slotTableVersion() > slotTableVersion) {
      adoptAddresses(header);
    }
    response.trim(FetchResponseDecoder.BLOCK_LENGTH, 0);
    return new Answer(
        header.status(), header.nextSequence(), header.lastSequence(), entries.wrap(response));
  }

  void setTimeoutMs(int timeoutMs) {
    this.timeoutMs = timeoutMs;
  }

  private void adoptAddresses(FetchResponseDecoder header) {
    slotTableVersion = header.slotTableVersion();
    int offset = header.offset() + FetchResponseDecoder.addressesEncodingOffset();
    for (int slot = 0; slot < NodeId.GROUP_SIZE; slot++) {
      addresses.set(
          slot,
          Addresses.decode(header.buffer(), offset + slot * Addresses.LENGTH, header.ports(slot)));
    }
  }
}
