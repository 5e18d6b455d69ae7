package dev.orderpipe.simulator.cluster;

import dev.orderpipe.feed.exchange.FeedClient;
import dev.orderpipe.feed.exchange.FeedReader;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.transport.TransportSettings;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulator.check.CheckFailure;
import dev.orderpipe.simulator.check.FeedChecker;
import dev.orderpipe.simulator.check.PartitionCheckers;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads one partition's feed from its first record on, and passes each record to the checker. */
public final class SimulatedSubscriber implements Agent, Worker.Job {
  private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private final SimulatedCluster cluster;
  private final int partition;
  private final SimulatedProcess process;
  private final Worker worker;
  private List<InetSocketAddress> readerAddresses = List.of();
  private FeedReader reader;
  private int readerCount;
  private long lastSequence;
  private long pollStartSequence;
  private long nextPollNs;

  private SimulatedSubscriber(SimulatedCluster cluster, int partition) {
    this.cluster = cluster;
    this.partition = partition;
    process = cluster.getSimulation().createProcess("subscriber");
    worker = process.createWorker("feed", Environment.Priority.BACKGROUND);
    lastSequence = Math.max(0, getCheckers().getHistory().getFirstOwnSequence() - 1);
    reader = createReader();
  }

  /** Starts one subscriber for each partition. */
  public static List<SimulatedSubscriber> startSubscribers(SimulatedCluster cluster) {
    List<SimulatedSubscriber> subscribers =
        IntStream.range(0, cluster.getCheckers().size())
            .mapToObj(partition -> new SimulatedSubscriber(cluster, partition))
            .toList();
    subscribers.forEach(subscriber -> subscriber.process.start(subscriber));
    return subscribers;
  }

  /** Returns the number of subscriber IDs that it has used. */
  public int getReaderCount() {
    return readerCount;
  }

  public boolean hasReadWholeLog() {
    return lastSequence == getCheckers().getLogChecker().getLastSequence();
  }

  @Override
  public int doWork(long nowNs) {
    if (nowNs < nextPollNs) {
      return 0;
    }
    nextPollNs = Long.MAX_VALUE;
    pollStartSequence = lastSequence;
    worker.submit(this);
    return 1;
  }

  @Override
  public long getNextDeadlineNs() {
    return nextPollNs;
  }

  /** A simulated exchange takes place within one event, so the sequencer must not wait. */
  @Override
  public void run() throws IOException {
    reader.pollRecords(
        /* maxWaitMs= */ 0,
        entry -> getCheckers().getFeedChecker().checkRecord(entry, ++lastSequence));
  }

  @Override
  public void complete(@Nullable IOException failure) {
    if (failure != null) {
      throw new CheckFailure(FeedChecker.class, failure.toString());
    }
    if (reader.getOutageCause() != null && !readerAddresses.equals(listAddresses())) {
      reader = createReader();
    }
    nextPollNs =
        lastSequence > pollStartSequence + 100
            ? 0
            : process.getClock().getMonotonicNs() + POLL_INTERVAL_NS;
  }

  private List<InetSocketAddress> listAddresses() {
    if (cluster.getGroup(partition, Role.SEQUENCER).isEmpty()) {
      return cluster.getConfig().partitions().get(partition).nodeAddresses(); // A child.
    }
    return Role.ALL.stream()
        .flatMap(role -> cluster.getGroup(partition, role).stream())
        .map(node -> node.getConfig().address())
        .toList();
  }

  /**
   * Resumes after the last record, as a subscriber that restarts with the current addresses. Each
   * reader takes another entry of the sequencers' bounded subscriber tables.
   */
  private FeedReader createReader() {
    readerCount++;
    readerAddresses = listAddresses();
    ClusterConfig config = cluster.getConfig();
    FeedClient client =
        new FeedClient(
            process,
            new TransportSettings(
                config.clusterId(), partition, readerAddresses, config.datagramBytes()),
            cluster.getKeys().getClientKey(Principals.FEED));
    return new FeedReader(client, lastSequence + 1, process.getRandom().nextInt(NodeId.GROUP_SIZE));
  }

  private PartitionCheckers getCheckers() {
    return cluster.getCheckers().get(partition);
  }
}
