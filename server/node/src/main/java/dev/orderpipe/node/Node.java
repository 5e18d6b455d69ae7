package dev.orderpipe.node;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.io.Environment;
import dev.orderpipe.node.slot.SlotOccupancy;
import dev.orderpipe.node.status.StatusResponder;
import dev.orderpipe.node.status.SummaryMetrics;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.transport.LossProbes;
import dev.orderpipe.protocol.transport.MessageHandler;
import dev.orderpipe.protocol.transport.NodeService;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.protocol.transport.TransportSettings;
import dev.orderpipe.protocol.transport.WakeUpFilter;
import java.io.IOException;

/** One node of any role. Its sockets, files and workers last until the process ends. */
public final class Node implements Agent {
  private final Role role;
  private final Transport transport;
  private final WakeUpFilter wakeUpFilter;
  private final NodeService service;
  private final MessageHandler handler;
  private final SlotOccupancy occupancy;
  private final VersionMarker versionMarker;
  private final int maxPollsPerCycle;
  private long datagramCount;

  private Node(
      Role role,
      Transport transport,
      NodeService service,
      MessageHandler handler,
      SlotOccupancy occupancy,
      VersionMarker versionMarker,
      int maxPollsPerCycle) {
    this.role = role;
    this.transport = transport;
    this.service = service;
    wakeUpFilter = transport.getWakeUpFilter();
    LossProbes probes = new LossProbes(transport);
    this.handler =
        (sender, type, buffer, offset, length) -> {
          wakeUpFilter.onMessage(sender, type, buffer, offset, length);
          probes.onMessage(sender, type, buffer, offset, length);
          handler.onMessage(sender, type, buffer, offset, length);
        };
    this.occupancy = occupancy;
    this.versionMarker = versionMarker;
    this.maxPollsPerCycle = maxPollsPerCycle;
  }

  /** Binds the node's ports and opens its disks. Blocking. */
  public static Node open(
      NodeIdentity identity,
      NodeSettings settings,
      Environment environment,
      NodeDisks disks,
      NodeHooks hooks)
      throws IOException {
    NodeConfig node = identity.node();
    DatagramSocket socket = environment.getNetwork().openDatagramSocket(node.address());
    new OwnerFile(disks.data(), identity.cluster(), node).claimDisk();
    TransportSettings transportSettings = identity.cluster().getTransportSettings(node.partition());
    Transport transport =
        Transport.forNode(
            environment,
            socket,
            transportSettings,
            node.id(),
            identity.nodeKey(),
            hooks.getSupportedVersions());
    if (settings.profile().timers().defersWakeUps()) {
      transport.getWakeUpFilter().enable();
    }
    VersionMarker versionMarker =
        new VersionMarker(transport.getActiveVersion(), disks.data(), environment);
    if (node.id().role() == Role.SEQUENCER || node.id().role() == Role.REPLY) {
      transport.deriveGatewayKeys(identity.cluster().gatewayCount());
    }
    SlotOccupancy occupancy =
        SlotOccupancy.open(
            identity.cluster().getSiteId(),
            node,
            environment,
            transport,
            disks.data(),
            disks.proof());
    environment
        .getMetrics()
        .register(SummaryMetrics.getProfileMetric(settings.profile().name()))
        .set(1);
    NodeService service =
        new ServiceFactory(node.id(), settings, environment, transport, disks, hooks, identity)
            .createService();
    return new Node(
        node.id().role(),
        transport,
        service,
        hooks.decorateMessageHandler(
            new StatusResponder(service, transport, environment, identity.pid())),
        occupancy,
        versionMarker,
        /* maxPollsPerCycle= */ settings.profile().timers().pollsPerCycle());
  }

  @Override
  public int doWork(long nowNs) {
    int workCount = pollTransport();
    datagramCount += workCount;
    workCount += service.doWork(nowNs);
    occupancy.checkContact(nowNs);
    versionMarker.storeNewVersion(nowNs);
    transport.flush();
    wakeUpFilter.deferUntil(service.getDeferralEndNs(wakeUpFilter.getRoundEndNs()), nowNs);
    return workCount;
  }

  /** A node that waits for its core between cycles must read more per cycle to keep up. */
  private int pollTransport() {
    int datagramCount = transport.poll(handler);
    for (int i = 1; i < maxPollsPerCycle && datagramCount > 0; i++) {
      datagramCount += transport.poll(handler);
    }
    return datagramCount;
  }

  @Override
  public long getNextDeadlineNs() {
    return wakeUpFilter.filterDeadline(service.getNextDeadlineNs());
  }

  public Role getRole() {
    return role;
  }

  public long getDatagramCount() {
    return datagramCount;
  }

  public int getActiveVersion() {
    return transport.getActiveVersion().getVersion();
  }

  public NodeStatus getStatus() {
    return service.getStatus();
  }
}
