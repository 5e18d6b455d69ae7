package dev.orderpipe.consensus.state;

import dev.orderpipe.consensus.LogSettings;
import dev.orderpipe.consensus.store.LocalLog;
import dev.orderpipe.consensus.store.LogStore;
import dev.orderpipe.consensus.transfer.TransferClient;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.transport.Transport;
import java.util.concurrent.atomic.AtomicLong;

/** The state and services that the protocol's components share. */
public record MemberContext(
    LogSettings settings,
    Environment environment,
    ProtocolClock clock,
    LogStore store,
    ViewState view,
    Members members,
    Messenger messenger,
    Broadcaster broadcaster,
    ReorderBuffer reorderBuffer,
    LossLimit lossLimit,
    TransferClient transferClient) {

  public static MemberContext create(
      int replicaIndex,
      LogSettings settings,
      Environment environment,
      Transport transport,
      LogStore store) {
    ProtocolClock clock =
        new ProtocolClock(environment.getClock().getMonotonicNs(), settings.heartbeatInterval());
    ViewState view = new ViewState(replicaIndex, store.getVotes(), environment.getMetrics());
    Members members =
        new Members(
            replicaIndex,
            store.getVotes(),
            clock,
            settings.detection(),
            new DelayMeter(replicaIndex, environment));
    Messenger messenger = new Messenger(transport);
    return new MemberContext(
        settings,
        environment,
        clock,
        store,
        view,
        members,
        messenger,
        new Broadcaster(transport, messenger, members, store.getLog(), view, clock),
        new ReorderBuffer(settings.store().cacheBytes() / 2),
        new LossLimit(
            Limits.getMaxPayloadBytes(transport.getMaxMessageLength()), environment.getMetrics()),
        new TransferClient(transport.getBulkTransport()));
  }

  public LocalLog getLog() {
    return store.getLog();
  }

  public AtomicLong registerMetric(String name) {
    return environment.getMetrics().register(name);
  }

  /** For rare events: it looks the counter up by name. */
  public void countEvent(String name) {
    registerMetric(name).incrementAndGet();
  }
}
