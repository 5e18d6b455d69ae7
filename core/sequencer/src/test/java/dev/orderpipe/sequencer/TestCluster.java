package dev.orderpipe.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.consensus.LogSettings;
import dev.orderpipe.consensus.member.LogMember;
import dev.orderpipe.consensus.store.LogDisks;
import dev.orderpipe.control.state.PartitionSettings;
import dev.orderpipe.feed.exchange.FeedClient;
import dev.orderpipe.multicast.LinkSettings;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.NodeStatus;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.PartitionConfig;
import dev.orderpipe.sequencer.stream.BatchController;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.SimulatedEndpoint;
import dev.orderpipe.simulatedio.SimulatedPartition;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** Three production sequencers on simulated I/O, in front of three {@link FakeChain}s. */
final class TestCluster {
  static final LinkSettings LINK = LinkSettings.DEFAULTS.withCapacity(1 << 20, 1 << 20, 32);
  static final SequencerSettings SETTINGS = createSettings(LINK, /* speculates= */ false);

  record Member(
      NodeId id,
      SimulatedProcess process,
      SequencerService service,
      SimulatedDisk data,
      SimulatedDisk proof) {}

  final Simulation simulation = new Simulation(1);
  final List<FakeChain> chains = new ArrayList<>();
  private final Member[] members = new Member[NodeId.GROUP_SIZE];
  private final SequencerSettings settings;

  TestCluster() throws IOException {
    this(LINK);
  }

  TestCluster(LinkSettings sequencerLink) throws IOException {
    this(sequencerLink, /* speculates= */ false);
  }

  TestCluster(LinkSettings sequencerLink, boolean speculates) throws IOException {
    settings = createSettings(sequencerLink, speculates);
    for (NodeId id : NodeId.getGroup(Role.SEQUENCER)) {
      SimulatedDisk data = simulation.createDisk();
      LogDisks.format(data);
      startMember(id, data, simulation.createDisk());
      chains.add(new FakeChain(simulation, id.replicaIndex()));
    }
    waitForLeader();
  }

  Member getMember(NodeId id) {
    return members[id.replicaIndex()];
  }

  void restartMember(NodeId id) throws IOException {
    startMember(id, getMember(id).data(), getMember(id).proof());
  }

  /** Waits until a running member leads an available partition. */
  NodeId waitForLeader() {
    waitUntil(() -> findLeader().isPresent());
    return findLeader().orElseThrow();
  }

  TestClient openClient(int principal) throws IOException {
    return new TestClient(simulation, principal, waitForLeader());
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(simulation.runUntil(condition, Duration.ofSeconds(10)))
        .as("condition reached")
        .isTrue();
  }

  private static SequencerSettings createSettings(LinkSettings link, boolean speculates) {
    return SequencerSettings.createDefault(
            new PartitionSettings(0, 1, 10, 10),
            Limits.getMaxPayloadBytes(Limits.MIN_DATAGRAM_BYTES),
            new BatchController.Intervals(Duration.ZERO, Duration.ZERO, Duration.ofMillis(10)),
            /* heartbeatsPerLossProbe= */ 1,
            link,
            1_000_000,
            1 << 30,
            null,
            /* sharedClock= */ false,
            speculates)
        .withCheckpointInterval(Duration.ofSeconds(10));
  }

  private Optional<NodeId> findLeader() {
    for (Member member : members) {
      NodeStatus status = member.service().getStatus();
      if (member.process().isAlive() && status.leader() && status.available()) {
        return Optional.of(member.id());
      }
    }
    return Optional.empty();
  }

  private void startMember(NodeId id, SimulatedDisk data, SimulatedDisk proof) throws IOException {
    SimulatedEndpoint endpoint = SimulatedPartition.SMALLEST_DATAGRAMS.createNode(simulation, id);
    LogSettings logSettings = LogSettings.createSmall(SETTINGS.maxPayloadBytes());
    LogMember log =
        LogMember.open(
            id.replicaIndex(), logSettings, endpoint.process(), endpoint.transport(), data, proof);
    SequencerService service =
        new SequencerService(
            id,
            settings,
            ClusterConfig.createDefault(
                1,
                1,
                1,
                List.of(new PartitionConfig(endpoint.transport().getSettings().nodeAddresses()))),
            endpoint.process(),
            endpoint.transport(),
            log,
            log::getDurableSnapshotIndex,
            LogMigration.NONE,
            data,
            _ ->
                new FeedClient(
                    endpoint.process(),
                    endpoint.transport().getSettings(),
                    Key.generate(new SplittableRandom(1))));
    log.setListener(service);
    endpoint.transport().getBulkTransport().listen(log);
    endpoint.startPolling(
        (sender, type, buffer, offset, length) -> {
          log.onMessage(sender, type, buffer, offset, length);
          service.onMessage(sender, type, buffer, offset, length);
        },
        service);
    members[id.replicaIndex()] = new Member(id, endpoint.process(), service, data, proof);
  }
}
