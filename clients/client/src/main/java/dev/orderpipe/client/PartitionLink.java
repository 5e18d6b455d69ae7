package dev.orderpipe.client;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.site.SiteMap;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Sender;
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
  private boolean isQueued;
  private boolean hasSentRequests;
  private long nowNs;

  /** The link adds itself to {@code flushQueue} when it needs a {@link #flush}. */
  PartitionLink(
      Transport transport, int firstPrincipal, int clientCount, Queue<PartitionLink> flushQueue) {
    this.transport = transport;
    this.firstPrincipal = firstPrincipal;
    this.flushQueue = flushQueue;
    clients = new PartitionClient[clientCount];
    sites = new SiteLocator(transport.getSlotChannel(), firstPrincipal, this::onMapChanged);
  }

  Transport getTransport() {
    return transport;
  }

  SiteLocator getSites() {
    return sites;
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
