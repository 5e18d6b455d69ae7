package dev.orderpipe.node.site;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.KeySource;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.OperatorTransports;
import dev.orderpipe.protocol.site.Admission;
import dev.orderpipe.protocol.site.Site;
import dev.orderpipe.protocol.site.SiteRole;
import dev.orderpipe.protocol.slot.SiteMessage;
import dev.orderpipe.protocol.slot.SiteMessage.Action;
import dev.orderpipe.protocol.slot.SiteMessage.Command;
import dev.orderpipe.protocol.slot.SiteMessage.Status;
import dev.orderpipe.protocol.transport.SlotChannel;
import dev.orderpipe.protocol.transport.Transport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Repeats an operator's command at every partition of one site, until the leader of each reports a
 * state that meets a goal. A command names the state that it was sent for, so it takes effect once.
 */
public final class SiteOperation implements Agent {
  private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * What to request, and until when.
   *
   * @param standbys by partition; only for {@link Action#ADD_STANDBY}
   */
  public record Plan(Action action, List<Site> standbys, int maxLagMillis, Predicate<Status> goal) {
    private Plan(Action action, Predicate<Status> goal) {
      this(action, List.of(), 0, goal);
    }

    public static Plan waitUntil(Predicate<Status> goal) {
      return new Plan(Action.QUERY, goal);
    }

    public static Plan addStandby(ClusterConfig standby) {
      List<Site> sites =
          standby.partitions().stream()
              .map(partition -> new Site(standby.getSiteId(), partition.nodeAddresses()))
              .toList();
      return new Plan(
          Action.ADD_STANDBY,
          sites,
          0,
          status -> status.map().standby().id() == standby.getSiteId());
    }

    public static Plan removeStandby() {
      return new Plan(Action.REMOVE_STANDBY, status -> !status.map().standby().exists());
    }

    public static Plan limitLag(int maxLagMillis) {
      return new Plan(
          Action.LIMIT_LAG,
          List.of(),
          maxLagMillis,
          status -> status.map().maxLagMillis() == maxLagMillis);
    }

    public static Plan seal() {
      return new Plan(Action.SEAL, status -> status.getRole() != SiteRole.PRIMARY);
    }

    public static Plan promote() {
      return new Plan(
          Action.PROMOTE, status -> status.getRole() == SiteRole.PRIMARY && status.available());
    }

    public static Plan admitOperators() {
      return new Plan(
          Action.ADMIT_OPERATORS, status -> !status.map().admission().blocksOperators());
    }

    public static Plan admitAll() {
      return new Plan(Action.ADMIT_ALL, status -> status.map().admission() == Admission.OPEN);
    }
  }

  private final List<Transport> transports = new ArrayList<>();
  private final @Nullable Status[] statuses;
  private final BitSet pendingPartitions = new BitSet();
  private final BitSet silentPartitions = new BitSet();
  private final long siteId;
  private final Plan plan;
  private long nextRequestNs;

  /** Opens a socket per partition, which closes with {@code environment}. */
  public SiteOperation(
      Environment environment, ClusterConfig config, KeySource operatorKey, Plan plan)
      throws IOException {
    this.plan = plan;
    siteId = config.getSiteId();
    statuses = new Status[config.getPartitionCount()];
    pendingPartitions.set(0, statuses.length);
    for (int partition = 0; partition < statuses.length; partition++) {
      Transport transport =
          OperatorTransports.openTransport(environment, config, partition, operatorKey);
      int index = partition;
      transport.getSlotChannel().setSiteListener((message, _, _) -> onMessage(index, message));
      transports.add(transport);
    }
  }

  public boolean isFinished() {
    return pendingPartitions.isEmpty();
  }

  /** Returns the lowest partition that has not met the goal, or -1. */
  public int findPendingPartition() {
    return pendingPartitions.nextSetBit(0);
  }

  /** Returns the last status of the partition's leader, if one has answered. */
  public Optional<Status> findStatus(int partition) {
    return Optional.ofNullable(statuses[partition]);
  }

  @Override
  public int doWork(long nowNs) {
    int workCount = 0;
    for (Transport transport : transports) {
      workCount += transport.poll((_, _, _, _, _) -> {});
    }
    if (nowNs >= getNextDeadlineNs()) {
      nextRequestNs = nowNs + RETRY_INTERVAL_NS;
      pendingPartitions.stream().forEach(partition -> sendCommand(partition, nowNs));
      workCount++;
    }
    return workCount;
  }

  @Override
  public long getNextDeadlineNs() {
    return isFinished() ? Long.MAX_VALUE : nextRequestNs;
  }

  private void sendCommand(int partition, long nowNs) {
    SlotChannel channel = transports.get(partition).getSlotChannel();
    if (silentPartitions.get(partition)) {
      channel.searchTable(nowNs);
    }
    silentPartitions.set(partition);
    Status status = statuses[partition];
    Command command =
        status == null
            ? new Command(siteId, 0, Action.QUERY, Site.NONE, 0)
            : new Command(
                siteId,
                status.map().version(),
                plan.action(),
                plan.standbys().isEmpty() ? Site.NONE : plan.standbys().get(partition),
                plan.maxLagMillis());
    for (NodeId sequencer : NodeId.getGroup(Role.SEQUENCER)) {
      channel.sendMessage(command, Principals.OPERATOR, channel.getAddress(sequencer));
    }
    transports.get(partition).flush();
  }

  private void onMessage(int partition, SiteMessage message) {
    if (message instanceof Status status
        && status.siteId() == siteId
        && status.leader()
        && pendingPartitions.get(partition)) {
      silentPartitions.clear(partition);
      statuses[partition] = status;
      pendingPartitions.set(partition, !plan.goal().test(status));
    }
  }
}
