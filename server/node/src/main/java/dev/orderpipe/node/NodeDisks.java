package dev.orderpipe.node;

import dev.orderpipe.consensus.store.LogDisks;
import dev.orderpipe.io.Disk;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.replica.WitnessFile;
import dev.orderpipe.sequencer.site.AcceptedDataLoss;
import java.io.IOException;
import java.util.function.UnaryOperator;

/**
 * The disks of one node.
 *
 * @param proof a memory-backed directory that outlives the process but not a reboot. With it a
 *     sequencer proves that {@code data} is not an old copy. Other roles do not use it.
 * @param storedSlotTables applies to a configuration the slot tables that any node of this machine
 *     has stored. It may block.
 */
public record NodeDisks(Disk data, Disk proof, UnaryOperator<ClusterConfig> storedSlotTables) {
  public NodeDisks(Disk data, Disk proof) {
    this(data, proof, UnaryOperator.identity());
  }

  public NodeDisks withData(Disk data) {
    return new NodeDisks(data, proof, storedSlotTables);
  }

  public NodeDisks withStoredSlotTables(UnaryOperator<ClusterConfig> storedSlotTables) {
    return new NodeDisks(data, proof, storedSlotTables);
  }

  /** Prepares the disks of a new cluster. Without this, a sequencer recovers from its peers. */
  public void format(Role role) throws IOException {
    if (role == Role.SEQUENCER) {
      LogDisks.format(data);
    }
  }

  /** Lets a sequencer vote without having heard from both peers; see {@link LogDisks#trustDisk}. */
  public void trustLog(boolean acceptDataLoss) throws IOException {
    LogDisks.trustDisk(data, proof, acceptDataLoss);
  }

  /** Lets a stopped node continue with a log that lacks acknowledged entries. */
  public void acceptDataLoss(Role role) throws IOException {
    if (role == Role.SEQUENCER) {
      AcceptedDataLoss.writeFile(data);
    } else {
      WitnessFile.deleteFile(data);
    }
  }

  /** Returns whether no node has started on these disks yet. */
  public boolean isNew() throws IOException {
    return data.listFiles(OwnerFile.NAME).isEmpty();
  }

  /** Returns whether the data disk holds more than the name of its owner. */
  public boolean hasData() throws IOException {
    return !data.listFiles().stream().allMatch(OwnerFile.NAME::equals);
  }

  /** Fails if the data belongs to another node, or if a setting that is fixed has changed. */
  public void checkOwner(ClusterConfig cluster, NodeConfig node) throws IOException {
    new OwnerFile(data, cluster, node).checkOwner();
  }
}
