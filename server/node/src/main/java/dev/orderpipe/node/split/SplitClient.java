package dev.orderpipe.node.split;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.KeySource;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.OperatorTransports;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.protocol.site.Site;
import dev.orderpipe.protocol.site.SiteMap;
import dev.orderpipe.protocol.slot.SiteMessage;
import dev.orderpipe.protocol.slot.SplitMessage.AttemptState;
import dev.orderpipe.protocol.slot.SplitMessage.SplitAction;
import dev.orderpipe.protocol.slot.SplitMessage.SplitCommand;
import dev.orderpipe.protocol.slot.SplitMessage.SplitRequest;
import dev.orderpipe.protocol.slot.SplitMessage.SplitStatus;
import dev.orderpipe.protocol.slot.SplitMessage.SplitUpdate;
import dev.orderpipe.protocol.transport.SlotChannel;
import dev.orderpipe.protocol.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An operator's exchanges with sequencers about splits. Each blocks in a {@link Driver}, and
 * repeats its request until an answer or a timeout.
 */
public final class SplitClient implements Agent {
  private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  /** Runs the cycles of a client. */
  public interface Driver {
    void runUntil(Agent client, BooleanSupplier condition) throws IOException;
  }

  private record Target(long siteId, int partition) {}

  private final Map<Target, Transport> transports = new LinkedHashMap<>();
  private final Environment environment;
  private final KeySource operatorKey;
  private final Driver driver;

  // The current exchange.
  private List<Transport> recipients = List.of();
  private SiteMessage request = new SiteMessage.MapRequest();
  private Predicate<SiteMessage> answerFilter = _ -> false;
  private @Nullable SiteMessage answer;
  private long nextRequestNs = Long.MAX_VALUE;
  private long timeoutNs;
  private int requestCount;

  /** Opens a socket per addressed partition, which closes with {@code environment}. */
  public SplitClient(Environment environment, KeySource operatorKey, Driver driver) {
    this.environment = environment;
    this.operatorKey = operatorKey;
    this.driver = driver;
  }

  /**
   * Adds the splits that the nodes report. Without their answers, it returns what it has so far.
   */
  public SplitLayout discoverSplits(ClusterConfig known) throws IOException {
    SplitPlan reserved =
        queryAttempt(known, SplitPlan.NONE).map(SplitStatus::reserved).orElse(SplitPlan.NONE);
    ClusterConfig config = addSplits(known, reserved.child() - 1);
    if (!reserved.exists() || reserved.child() != config.getPartitionCount()) {
      return new SplitLayout(config, SplitPlan.NONE);
    }
    AttemptState state = queryState(config, reserved);
    return new SplitLayout(
        state == AttemptState.COMMITTED ? addSplits(config, reserved.child()) : config,
        state == AttemptState.PENDING && reserved.findSite(config.getSiteId()).exists()
            ? reserved
            : SplitPlan.NONE);
  }

  public boolean isAnswering(ClusterConfig config) throws IOException {
    return queryAttempt(config, SplitPlan.NONE).isPresent();
  }

  /** Returns {@code UNKNOWN} also if no sequencer of the plan's parent answers. */
  public AttemptState queryState(ClusterConfig config, SplitPlan plan) throws IOException {
    ClusterConfig withParent = addSplits(config, plan.parent());
    return plan.parent() < withParent.getPartitionCount()
        ? queryAttempt(withParent, plan).map(SplitStatus::state).orElse(AttemptState.UNKNOWN)
        : AttemptState.UNKNOWN;
  }

  /** Adds the committed children through {@code lastChild}, as far as their parents answer. */
  public ClusterConfig addSplits(ClusterConfig known, int lastChild) throws IOException {
    ClusterConfig config = known;
    while (config.getPartitionCount() <= lastChild) {
      int child = config.getPartitionCount();
      List<Transport> all = new ArrayList<>();
      for (int partition = 0; partition < child; partition++) {
        all.add(getTransport(config, partition, Site.NONE));
      }
      config = addNextSplit(config, all);
      if (config.getPartitionCount() == child) {
        break;
      }
    }
    return config;
  }

  /** Adds the pending split of {@code layout} if its child reports the fork. */
  public ClusterConfig addForkedChild(SplitLayout layout) throws IOException {
    return addNextSplit(
        layout.config(),
        List.of(getTransport(layout.getNodeConfig(), layout.pending().child(), Site.NONE)));
  }

  /** Returns {@code config} itself unless one of {@code sources} reports the next split. */
  private ClusterConfig addNextSplit(ClusterConfig config, List<Transport> sources)
      throws IOException {
    int child = config.getPartitionCount();
    return exchange(
            sources,
            new SplitRequest(child),
            SplitUpdate.class,
            found -> found.split().child() == child)
        .map(found -> config.withSplit(found.split(), config.createChildConfig(found.childSite())))
        .orElse(config);
  }

  /** Asks any sequencer of the plan's parent. */
  private Optional<SplitStatus> queryAttempt(ClusterConfig config, SplitPlan plan)
      throws IOException {
    return exchange(
        List.of(getTransport(config, plan.parent(), Site.NONE)),
        new SplitCommand(config.getSiteId(), 0, SplitAction.QUERY, plan),
        SplitStatus.class,
        status -> status.queriedAttempt() == plan.attempt());
  }

  /** Returns the leader's status from before the effect of {@code command}. */
  Optional<SplitStatus> sendToLeader(ClusterConfig config, int partition, SplitCommand command)
      throws IOException {
    return exchange(
        List.of(getTransport(config, partition, Site.NONE)),
        command,
        SplitStatus.class,
        status -> status.leader() && status.queriedAttempt() == command.plan().attempt());
  }

  /** Asks any sequencer of {@code partition} at another {@code site}. */
  Optional<SplitStatus> queryOtherSite(ClusterConfig config, int partition, Site site)
      throws IOException {
    return exchange(
        List.of(getTransport(config, partition, site)),
        new SplitCommand(site.id(), 0, SplitAction.QUERY, SplitPlan.NONE),
        SplitStatus.class,
        status -> status.siteId() == site.id());
  }

  /** Returns the sites in the log of the partition's leader. */
  Optional<SiteMap> querySites(ClusterConfig config, int partition) throws IOException {
    return exchange(
            List.of(getTransport(config, partition, Site.NONE)),
            new SiteMessage.Command(config.getSiteId(), 0, SiteMessage.Action.QUERY, Site.NONE, 0),
            SiteMessage.Status.class,
            SiteMessage.Status::leader)
        .map(SiteMessage.Status::map);
  }

  void pause(Duration duration) throws IOException {
    recipients = List.of();
    awaitAnswer(duration);
  }

  Clock getClock() {
    return environment.getClock();
  }

  private <T extends SiteMessage> Optional<T> exchange(
      List<Transport> targets, SiteMessage message, Class<T> answerType, Predicate<T> filter)
      throws IOException {
    recipients = targets;
    request = message;
    answerFilter =
        received -> answerType.isInstance(received) && filter.test(answerType.cast(received));
    awaitAnswer(TIMEOUT);
    return Optional.ofNullable(answerType.cast(answer));
  }

  private void awaitAnswer(Duration timeout) throws IOException {
    answer = null;
    requestCount = 0;
    nextRequestNs = getClock().getMonotonicNs();
    timeoutNs = nextRequestNs + timeout.toNanos();
    environment.wakeUp();
    driver.runUntil(this, () -> nextRequestNs == Long.MAX_VALUE);
  }

  @Override
  public int doWork(long nowNs) {
    int workCount = 0;
    for (Transport transport : transports.values()) {
      workCount += transport.poll((_, _, _, _, _) -> {});
    }
    if (nextRequestNs == Long.MAX_VALUE) {
      return workCount;
    } else if (answer != null || nowNs >= timeoutNs) {
      nextRequestNs = Long.MAX_VALUE;
      workCount++;
    } else if (nowNs >= nextRequestNs) {
      nextRequestNs = recipients.isEmpty() ? timeoutNs : nowNs + RETRY_INTERVAL_NS;
      recipients.forEach(transport -> sendRequest(transport, nowNs));
      requestCount++;
    }
    return workCount;
  }

  @Override
  public long getNextDeadlineNs() {
    return nextRequestNs;
  }

  private void sendRequest(Transport transport, long nowNs) {
    SlotChannel channel = transport.getSlotChannel();
    if (requestCount > 0) {
      channel.searchTable(nowNs);
    }
    for (NodeId sequencer : NodeId.getGroup(Role.SEQUENCER)) {
      channel.sendMessage(request, Principals.OPERATOR, channel.getAddress(sequencer));
    }
    transport.flush();
  }

  /** {@link Site#NONE} selects the site of {@code config}. */
  private Transport getTransport(ClusterConfig config, int partition, Site site)
      throws IOException {
    Target target = new Target(site.exists() ? site.id() : config.getSiteId(), partition);
    Transport known = transports.get(target);
    if (known != null) {
      return known;
    }
    Transport transport =
        OperatorTransports.openTransport(environment, config, partition, operatorKey);
    if (site.exists()) {
      transport.getSlotChannel().moveToSite(site);
    }
    transport
        .getSlotChannel()
        .setSiteListener(
            (message, _, _) -> {
              // The first request is sent after all datagrams of earlier exchanges have been read.
              if (requestCount > 0
                  && recipients.contains(transport)
                  && answerFilter.test(message)) {
                answer = message;
              }
            });
    transports.put(target, transport);
    return transport;
  }
}
