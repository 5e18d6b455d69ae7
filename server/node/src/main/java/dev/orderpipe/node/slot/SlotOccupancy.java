package dev.orderpipe.node.slot;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Worker;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.slot.SlotDatagram;
import dev.orderpipe.protocol.slot.SlotMessage;
import dev.orderpipe.protocol.slot.SlotTable;
import dev.orderpipe.protocol.slot.SlotTableFile;
import dev.orderpipe.protocol.transport.SlotChannel;
import dev.orderpipe.protocol.transport.Transport;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one node's slot table on disk and current, and stops the node once it has been replaced. A
 * sequencer adopts the move of another sequencer only when that is durable, so a restart cannot
 * undo the fence. Every other table takes effect even if the disk is full.
 */
public final class SlotOccupancy {
  private static final Logger LOG = LoggerFactory.getLogger(SlotOccupancy.class);
  private static final long SILENCE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long WRITE_RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

  private final NodeConfig node;
  private final Transport transport;
  private final SlotChannel channel;
  private final SlotTableWriter writer;
  private final Consumer<SlotTable> onDurable = this::adoptTable;
  private final Consumer<SlotTable> onWriteFailure = this::adoptUnstoredTable;
  private long nextCheckNs;
  private long nextWriteRetryNs;
  private long sequencerDatagramCount;

  private SlotOccupancy(NodeConfig node, Transport transport, SlotTableWriter writer, long nowNs) {
    this.node = node;
    this.transport = transport;
    this.writer = writer;
    channel = transport.getSlotChannel();
    nextCheckNs = nowNs + SILENCE_TIMEOUT_NS;
  }

  /**
   * Makes the newer of the stored table and the transport's table that of both. Blocking.
   *
   * @throws FencedException if the slot has another instance
   */
  public static SlotOccupancy open(
      long clusterId,
      NodeConfig node,
      Environment environment,
      Transport transport,
      Disk dataDisk,
      Disk proofDisk)
      throws IOException {
    SlotTableFile file = new SlotTableFile(clusterId, node.partition());
    // Peers repeat a table until it is stored, which would starve a background thread on one core.
    Worker worker = environment.createWorker("slot-table", Environment.Priority.LATENCY_CRITICAL);
    SlotTableWriter writer = new SlotTableWriter(file, dataDisk, worker, environment.getClock());
    SlotOccupancy occupancy =
        new SlotOccupancy(node, transport, writer, environment.getClock().getMonotonicNs());
    occupancy.loadTable(file, dataDisk, proofDisk);
    if (node.id().role() == Role.SEQUENCER) {
      file.tryReserveSpace(dataDisk);
    }
    occupancy.channel.setTableListener(occupancy::storeTable);
    occupancy.warmUpExchange();
    return occupancy;
  }

  /** Searches for a newer table while the sequencers are silent, because they may have moved. */
  public void checkContact(long nowNs) {
    if (nowNs < nextCheckNs) {
      return;
    }
    long datagramCount =
        NodeId.getGroup(Role.SEQUENCER).stream().mapToLong(transport::getReceivedCount).sum();
    if (datagramCount == sequencerDatagramCount) {
      channel.searchTable(nowNs);
    }
    sequencerDatagramCount = datagramCount;
    nextCheckNs = nowNs + SILENCE_TIMEOUT_NS;
    if (writer.isFailing() && nowNs >= nextWriteRetryNs) {
      nextWriteRetryNs = nowNs + WRITE_RETRY_INTERVAL_NS;
      storeTable(channel.getTable());
    }
  }

  private void storeTable(SlotTable table) {
    writer.storeTable(table, onDurable, onWriteFailure);
  }

  /**
   * All nodes of a stage receive a table at once, so linking its code then would delay requests.
   */
  private void warmUpExchange() {
    SlotTable table = channel.getTable().withReplacement(node.id(), node.address());
    channel
        .createLoopback()
        .sendMessage(new SlotMessage.TableUpdate(table), SlotDatagram.NODES, node.address());
  }

  private void loadTable(SlotTableFile file, Disk dataDisk, Disk proofDisk) throws IOException {
    Optional<SlotTable> stored = file.readTable(dataDisk);
    if (stored.isEmpty()) {
      // A sequencer that has forgotten a fence must recover from both peers before it votes.
      LOG.warn("{} is corrupt; the peers will supply the slot table", file.getName());
      for (String name : proofDisk.listFiles()) {
        proofDisk.delete(name);
      }
    }
    if (stored.isEmpty() || channel.getTable().isNewerThan(stored.get())) {
      try {
        file.writeTable(dataDisk, channel.getTable());
      } catch (IOException e) {
        if (needsDurability(channel.getTable(), stored.orElse(SlotTable.INITIAL))) {
          throw e;
        }
        storeTable(channel.getTable());
      }
    } else if (stored.get().isNewerThan(channel.getTable())) {
      adoptTable(stored.get());
    }
  }

  private void adoptUnstoredTable(SlotTable table) {
    if (isFencedBy(table) || !needsDurability(table, channel.getTable())) {
      adoptTable(table);
    }
  }

  private boolean needsDurability(SlotTable table, SlotTable previous) {
    return node.id().role() == Role.SEQUENCER
        && NodeId.getGroup(Role.SEQUENCER).stream()
            .anyMatch(member -> table.getGeneration(member) > previous.getGeneration(member));
  }

  private boolean isFencedBy(SlotTable table) {
    return table.getGeneration(node.id()) > node.generation();
  }

  private void adoptTable(SlotTable table) {
    if (isFencedBy(table)) {
      throw new FencedException(node, table.findAssignment(node.id()).orElseThrow());
    }
    if (table.isNewerThan(channel.getTable())) {
      channel.adoptTable(table);
      LOG.info("Adopted version {} of the slot table", table.getVersion());
    }
  }
}
