package dev.orderpipe.node.split;

import dev.orderpipe.consensus.store.LogDisks;
import dev.orderpipe.consensus.store.Snapshot;
import dev.orderpipe.control.state.RestorePoint;
import dev.orderpipe.control.state.StableCheckpoint;
import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.auth.KeySource;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.partition.SplitPlan;
import dev.orderpipe.protocol.slot.SlotTable;
import dev.orderpipe.protocol.slot.SlotTableFile;
import dev.orderpipe.protocol.transport.SlotChannel;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.replica.snapshot.CheckpointId;
import dev.orderpipe.replica.snapshot.SnapshotCopies;
import dev.orderpipe.replica.snapshot.SnapshotStore;
import dev.orderpipe.sequencer.RestorePointServer;
import java.io.IOException;
import java.util.Optional;
import java.util.function.IntConsumer;

/**
 * Gives the four nodes of one slot of a pending child their first checkpoint. All sequencers must
 * start from the same one, so only slot 0 copies it from the parent, and the others copy it from
 * slot 0's running nodes. The group cannot start without them, so it keeps that checkpoint.
 * Blocking.
 */
public final class ChildSeeder {
  /** Opens the data disk of the slot's node with a role. Repeated calls return the same disk. */
  public interface Disks {
    Disk openDisk(Role role) throws IOException;
  }

  private final SplitPlan plan;
  private final int replicaIndex;
  private final Transport parent;
  private final Transport child;
  private final Clock clock;
  private int attemptCount;

  /** Opens two sockets, which close with {@code environment}. */
  public ChildSeeder(
      Environment environment, SplitLayout layout, int replicaIndex, KeySource nodeKey)
      throws IOException {
    this.replicaIndex = replicaIndex;
    clock = environment.getClock();
    plan = layout.pending();
    parent = openTransport(environment, layout.getNodeConfig(), plan.parent(), nodeKey);
    child = openTransport(environment, layout.getNodeConfig(), plan.child(), nodeKey);
  }

  /**
   * Makes one attempt, and writes nothing if the group runs already. A large copy outlasts its
   * checkpoint, and the next attempt keeps the files that the newer one shares.
   *
   * @param chunkListener gets the length of each chunk from the parent, and may pause
   */
  public void seedNodes(Disks disks, IntConsumer chunkListener) throws IOException {
    updateParentTable();
    for (int peer = 0; peer < NodeId.GROUP_SIZE; peer++) {
      if (peer != replicaIndex && trySeedFromPeer(peer, disks)) {
        return;
      }
    }
    if (replicaIndex != 0) {
      throw new IOException("sequencer-1 of partition " + plan.child() + " does not run yet");
    }
    int donor = attemptCount++ % NodeId.GROUP_SIZE;
    RestorePoint point =
        RestorePointServer.fetchAnswer(parent.getBulkTransport(), NodeId.of(Role.SEQUENCER, donor))
            .point();
    if (point == null) {
      throw new IOException("partition " + plan.parent() + " has no stable checkpoint");
    }
    copyCheckpoint(point, parent, donor, disks, chunkListener);
  }

  private boolean trySeedFromPeer(int peer, Disks disks) throws IOException {
    Optional<RestorePoint> seed;
    try {
      seed =
          RestorePointServer.fetchSeed(child.getBulkTransport(), NodeId.of(Role.SEQUENCER, peer));
    } catch (IOException _) {
      return false;
    }
    if (seed.isPresent()) {
      copyCheckpoint(seed.get(), child, peer, disks, _ -> {});
    }
    return true;
  }

  /** Reads the answers to the previous attempt's search for moved slots, and repeats that. */
  private void updateParentTable() {
    parent.poll((_, _, _, _, _) -> {});
    parent.getSlotChannel().searchTable(clock.getMonotonicNs());
    parent.flush();
  }

  private void copyCheckpoint(
      RestorePoint point, Transport source, int donor, Disks disks, IntConsumer chunkListener)
      throws IOException {
    if (!point.getSplits().getPendingPlan().equals(plan)) {
      throw new IOException("the stable checkpoint does not follow the split's plan");
    }
    StableCheckpoint stable = point.getCheckpoint();
    long[] digests = {stable.digests().order(), stable.digests().risk(), stable.digests().reply()};
    for (Role role : Role.STAGES) {
      SnapshotStore store = new SnapshotStore(disks.openDisk(role));
      SnapshotCopies.fetchSnapshot(
          source.getBulkTransport(),
          NodeId.of(role, donor),
          CheckpointId.ofStage(
              Role.STAGES.indexOf(role),
              stable.index(),
              stable.logDigest(),
              stage -> digests[stage]),
          store,
          chunkListener);
      SnapshotCopies.deleteSnapshotsBefore(store, stable.index());
    }
    updateParentTable();
    SlotChannel channel = parent.getSlotChannel();
    if (channel.getTable().isNewerThan(SlotTable.INITIAL)) {
      new SlotTableFile(channel.getSiteId(), plan.parent())
          .writeTable(disks.openDisk(Role.SEQUENCER), channel.getTable());
    }
    LogDisks.formatAfter(
        disks.openDisk(Role.SEQUENCER),
        new Snapshot(stable.index(), stable.logDigest(), point.encodeChildState()));
  }

  /** Bulk exchanges keep no state per sender, so the transport may claim any node's identity. */
  private static Transport openTransport(
      Environment environment, ClusterConfig config, int partition, KeySource nodeKey)
      throws IOException {
    return Transport.forNode(
        environment,
        environment.getNetwork().openDatagramSocket(config.getClientAddress()),
        config.getTransportSettings(partition),
        NodeId.ALL.getFirst(),
        nodeKey);
  }
}
