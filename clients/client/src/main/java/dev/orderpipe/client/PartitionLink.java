package dev.orderpipe.client;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.partition.Split;
import dev.orderpipe.protocol.site.Site;
import dev.orderpipe.protocol.site.SiteMap;
import dev.orderpipe.protocol.slot.SiteMessage;
import dev.orderpipe.protocol.slot.SiteMessage.MapUpdate;
import dev.orderpipe.protocol.slot.SplitMessage.SplitRequest;
import dev.orderpipe.protocol.slot.SplitMessage.SplitUpdate;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.protocol.transport.SlotChannel;
import dev.orderpipe.protocol.transport.Transport;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The transport to one partition, which the sessions of a {@link GatewayConnection} share. */
final class PartitionLink implements MessageHandler {
  private final Transport transport;
  private final int firstPrincipal;
  private final @Nullable PartitionClient[] clients;
  private final Queue<PartitionLink> flushQueue;
  private final SiteLocator sites;
  private final SplitLocator splits;
  private boolean isQueued;
  private boolean hasSentRequests;
  private long nowNs;

  /** The link adds itself to {@code flushQueue} when it needs a {@link #flush}. */
  PartitionLink(
      Transport transport,
      int firstPrincipal,
      int clientCount,
      Queue<PartitionLink> flushQueue,
      SplitLocator splits) {
    this.splits = splits;
    this.transport = transport;
    this.firstPrincipal = firstPrincipal;
    this.flushQueue = flushQueue;
    clients = new PartitionClient[clientCount];
    sites = new SiteLocator(transport.getSlotChannel(), firstPrincipal, this::onMapChanged);
    transport.getSlotChannel().setSiteListener((message, _, _) -> onSiteMessage(message));
  }

  Transport getTransport() {
    return transport;
  }

  SiteLocator getSites() {
    return sites;
  }

  /** Takes the version in a message, and returns whether the connection's map has it. */
  boolean checkMapVersion(int version, long nowNs) {
    splits.recordVersion(this, version, nowNs);
    return splits.hasVersion(version);
  }

  void requestSplit(int child, NodeId sequencer) {
    beginSending(firstPrincipal);
    SlotChannel channel = transport.getSlotChannel();
    channel.sendMessage(new SplitRequest(child), firstPrincipal, channel.getAddress(sequencer));
  }

  /** Reports the replies that have waited for a newer partition map. */
  void resumeReplies(long nowNs) {
    for (PartitionClient client : clients) {
      if (client != null) {
        client.resumeReplies(nowNs);
      }
    }
  }

  private void onSiteMessage(SiteMessage message) {
    if (message instanceof MapUpdate(SiteMap map, long standbySequence)) {
      sites.onMapUpdate(map, standbySequence);
    } else if (message instanceof SplitUpdate(Split split, Site childSite)) {
      splits.onSplitUpdate(this, split, childSite, nowNs);
    }
  }

  private void onMapChanged(SiteMap previous, SiteMap current) {
    for (PartitionClient client : clients) {
      if (client != null) {
        client.onMapChanged(previous, current, nowNs);
      }
    }
  }

  /** Replaces the principal's earlier client; null only removes it. */
  void setClient(int principal, @Nullable PartitionClient client) {
    clients[principal - firstPrincipal] = client;
  }

  /** One session reports the link's losses, because the sequencers add the reports up. */
  boolean isLossReporter(int principal) {
    return principal == firstPrincipal;
  }

  /** Attributes the following messages to {@code principal}. */
  void beginSending(int principal) {
    transport.selectGateway(principal);
    if (!isQueued) {
      isQueued = true;
      flushQueue.add(this);
    }
  }

  void recordSentRequests() {
    hasSentRequests = true;
  }

  /** Requests that wait to share a datagram leave with those of any other session. */
  void flush(long nowNs) {
    for (int index = 0; hasSentRequests && clients.length > 1 && index < clients.length; index++) {
      PartitionClient client = clients[index];
      if (client != null) {
        client.sendWaitingRequests(nowNs);
      }
    }
    hasSentRequests = false;
    isQueued = false;
    transport.flush();
  }

  /** Handles the datagram that the shared socket is dispatching. */
  void receiveDatagram(long nowNs) {
    this.nowNs = nowNs;
    transport.poll(this);
  }

  @Override
  public void onMessage(Sender source, MessageType type, Buffer buffer, int offset, int length) {
    PartitionClient client = clients[transport.getRecipient() - firstPrincipal];
    if (client != null) {
      client.receiveMessage(source, type, buffer, offset, length, nowNs);
    }
  }
}
