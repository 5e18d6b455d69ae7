package dev.orderpipe.supervisor.operator;

import dev.orderpipe.node.split.SplitProcedure.Standby;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.PlacementRules;
import dev.orderpipe.protocol.partition.ChildSite;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.protocol.site.Site;
import dev.orderpipe.supervisor.Ports;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the addresses of a split's child.
 *
 * @param hosts by slot, or none for those of the parent's sequencers; so is {@code standbyHosts}
 * @param basePort the first port at the local site, or null for the first free one
 */
public record ChildPlacement(
    List<InetAddress> hosts, List<InetAddress> standbyHosts, @Nullable Integer basePort) {
  /** Throws an {@link IllegalArgumentException} if the child could not run there. */
  List<ChildSite> placeChild(ClusterConfig config, int parent, @Nullable Standby standby) {
    Set<InetSocketAddress> used = new HashSet<>();
    config.getNodes().forEach(node -> used.add(node.address()));
    if (standby != null) {
      used.addAll(standby.site().nodeAddresses());
    } else if (!standbyHosts.isEmpty()) {
      throw new IllegalArgumentException(
          "--standby-hosts needs a standby, and the cluster has none");
    }
    int child = config.getPartitionCount();
    Site parentSite =
        new Site(
            config.getSiteId(),
            NodeId.ALL.stream().map(id -> config.getNode(parent, id).address()).toList());
    List<InetAddress> localHosts = selectHosts("--hosts", hosts, parentSite);
    ChildSite local =
        basePort == null
            ? findFreePorts(
                parentSite.id(), localHosts, config.replacement().supervisorPort(), child, used)
            : new ChildSite(parentSite.id(), localHosts, basePort);
    if (!isFree(local, used)) {
      throw new IllegalArgumentException(
          "a port from %d to %d is in use"
              .formatted(local.basePort(), local.basePort() + NodeId.COUNT - 1));
    }
    PlacementRules.checkPlacement(
        config.withPendingChild(new SplitPlan(/* attempt= */ 1, parent, child, List.of(local))));
    if (standby == null) {
      return List.of(local);
    }
    used.addAll(local.toSite().nodeAddresses());
    List<InetAddress> remoteHosts = selectHosts("--standby-hosts", standbyHosts, standby.site());
    return List.of(
        local,
        findFreePorts(standby.site().id(), remoteHosts, standby.supervisorPort(), child, used));
  }

  private static List<InetAddress> selectHosts(
      String option, List<InetAddress> named, Site parent) {
    List<InetAddress> parentHosts =
        IntStream.range(0, NodeId.GROUP_SIZE)
            .mapToObj(replicaIndex -> parent.getSequencerAddress(replicaIndex).getAddress())
            .toList();
    if (named.isEmpty()) {
      return parentHosts;
    } else if (Set.copyOf(parentHosts).size() == 1) {
      if (!Set.copyOf(named).equals(Set.copyOf(parentHosts))) {
        throw new IllegalArgumentException("a site on one machine stays there, so omit " + option);
      }
      return parentHosts;
    } else if (named.size() != NodeId.GROUP_SIZE || Set.copyOf(named).size() != NodeId.GROUP_SIZE) {
      throw new IllegalArgumentException(option + " must list 3 different machines");
    }
    named.forEach(host -> PlacementRules.checkReachable(parentHosts.getFirst(), host));
    return named;
  }

  /**
   * Starts with the ports that every machine of the site reserves for the slots of {@code child}.
   */
  private static ChildSite findFreePorts(
      long siteId,
      List<InetAddress> siteHosts,
      int supervisorPort,
      int child,
      Set<InetSocketAddress> used) {
    for (int port = supervisorPort + 1 + child * NodeId.COUNT; ; port += NodeId.COUNT) {
      ChildSite site = new ChildSite(siteId, siteHosts, port);
      if (isFree(site, used)) {
        return site;
      }
    }
  }

  private static boolean isFree(ChildSite site, Set<InetSocketAddress> used) {
    return site.toSite().nodeAddresses().stream()
        .noneMatch(
            address ->
                used.contains(address)
                    || (Ports.isLocal(address.getAddress()) && !Ports.canBind(address)));
  }
}
