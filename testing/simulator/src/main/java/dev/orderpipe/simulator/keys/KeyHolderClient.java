package dev.orderpipe.simulator.keys;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.feed.exchange.FeedClient;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.auth.KeyBundle;
import dev.orderpipe.protocol.auth.KeyRevokedException;
import dev.orderpipe.protocol.auth.Keyring;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulator.cluster.SimulatedCluster;
import dev.orderpipe.simulator.cluster.SimulatedKeys;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Uses one copy of a key for as long as it can: it sends queries, reconnects whenever its gateway
 * closes, and reads the feed if it is an operator. It records how far it got.
 */
public final class KeyHolderClient implements Agent, Worker.Job {
  private static final long QUERY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long RECONNECT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long FEED_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private final SimulatedProcess process;
  private final SimulatedKeys.SimulatedKeyFile file;
  private final ClusterAccess access;
  private final FeedClient feed;
  private final Worker feedWorker;

  private Gateway gateway;
  private long nextQueryNs;
  private long nextReconnectNs;
  private long nextFetchNs;
  private int fetchCount;
  private long lastSequence;
  private boolean isGatewayRevoked;
  private boolean isFeedRevoked;

  public KeyHolderClient(SimulatedCluster cluster, String name, KeyBundle keys) {
    process = cluster.getSimulation().createProcess(name);
    file = new SimulatedKeys.SimulatedKeyFile(keys);
    Keyring keyring = file.openKeyring(keys.principal());
    boolean isOperator = Principals.isOperator(keys.principal());
    access =
        new ClusterAccess(
            cluster.getConfig(), isOperator ? Principals.OPERATOR : keys.principal(), keyring);
    feed = new FeedClient(process, cluster.getConfig().getTransportSettings(0), keyring);
    feedWorker = process.createWorker("feed", Environment.Priority.BACKGROUND);
    nextFetchNs = isOperator ? 0 : Long.MAX_VALUE;
    isFeedRevoked = !isOperator;
    gateway = connectGateway();
    process.start(this);
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  public KeyBundle getKeys() {
    return file.readKeys();
  }

  /** Returns the highest sequence number of its decided queries and of the feed's answers, or 0. */
  public long getLastSequence() {
    return lastSequence;
  }

  /** Returns whether the cluster has reported the revocation on each path that it uses. */
  public boolean knowsRevocation() {
    return isGatewayRevoked && isFeedRevoked;
  }

  @Override
  public int doWork(long nowNs) {
    if (gateway.isKeyRevoked() && nowNs >= nextReconnectNs) {
      isGatewayRevoked = true;
      nextReconnectNs = nowNs + RECONNECT_INTERVAL_NS;
      gateway = connectGateway();
    }
    if (nowNs >= nextQueryNs) {
      nextQueryNs = nowNs + QUERY_INTERVAL_NS;
      var _ = gateway.submit(new Request().setAccountQuery(1), 0);
    }
    if (nowNs >= nextFetchNs) {
      nextFetchNs = Long.MAX_VALUE;
      feedWorker.submit(this);
    }
    return gateway.doWork(nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return Math.min(Math.min(nextQueryNs, nextFetchNs), gateway.getNextDeadlineNs());
  }

  @Override
  public void run() throws IOException {
    InetSocketAddress sequencer = feed.getAddress(fetchCount++ % NodeId.GROUP_SIZE);
    lastSequence =
        Math.max(
            lastSequence,
            feed.fetchEntries(sequencer, Long.MAX_VALUE, /* maxWaitMs= */ 0).lastSequence());
  }

  @Override
  public void complete(@Nullable IOException failure) {
    isFeedRevoked |= failure instanceof KeyRevokedException;
    nextFetchNs = process.getClock().getMonotonicNs() + FEED_INTERVAL_NS;
  }

  private Gateway connectGateway() {
    try {
      return new Gateway(
          process,
          access,
          GatewaySettings.DEFAULT,
          (_, result) -> lastSequence = Math.max(lastSequence, result.getSequence()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
