package dev.orderpipe.client;

import dev.orderpipe.io.Invariants;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.partition.Split;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the partitions of one gateway's requests, and passes their results to its handler. A
 * request that a split has overtaken moves from parent to child, one split at a time, which keeps
 * the order of each hash range. See journal/split-routing.md.
 */
final class RequestRouter {
  private final ResultHandler handler;
  private final Result refusalResult = new Result();

  /** The unfinished ones. A parent's precedes those of its children. */
  private final List<Handover> handovers = new ArrayList<>();

  private final List<Broadcast> broadcastsById = new ArrayList<>();
  private final BitSet usedBroadcastIds = new BitSet();

  /** Written before {@link #map}, so that another thread finds each partition of a map. */
  private volatile PartitionClient[] partitions = {};

  private volatile PartitionMap map;

  RequestRouter(PartitionMap map, ResultHandler handler) {
    this.map = map;
    this.handler = handler;
  }

  PartitionMap getMap() {
    return map;
  }

  /** The caller must not change the array. */
  PartitionClient[] getPartitions() {
    return partitions;
  }

  void setPartitions(PartitionClient[] clients) {
    partitions = clients;
  }

  void addSplit(Split split, PartitionClient child) {
    Handover handover = new Handover(partitions[split.parent()], child);
    PartitionClient[] extended = Arrays.copyOf(partitions, split.child() + 1);
    extended[split.child()] = child;
    partitions = extended;
    map = map.withSplit(split);
    handovers.add(handover);
    finishHandovers();
  }

  void finishHandovers() {
    for (int index = 0; index < handovers.size(); ) {
      if (handovers.get(index).tryFinish()) {
        handovers.remove(index);
      } else {
        index++;
      }
    }
  }

  /** See {@link Gateway#submit}. */
  @Nullable Reason submitRequest(Request request, long tag, long submitNs) {
    int partition = request.selectPartition(map);
    if (partition == RequestRecord.ALL_PARTITIONS) {
      return submitBroadcast(request.getRecord(), tag, submitNs);
    }
    return partitions[partition].offerRequest(
        request.getRecord(), request.getAccount(), request.getTradingDay(), tag, submitNs);
  }

  /** Takes the result of the request at {@code index}, which {@code partition} had queued. */
  void reportResult(int partition, RequestBatch batch, int index, Result result) {
    if (batch.getTradingDay(index) == RequestBatch.BROADCAST_DAY) {
      reportBroadcastResult(partition, batch, index, result);
    } else {
      handler.onResult(batch.getTag(index), result);
    }
  }

  /**
   * Queues a request that {@code partition} has not executed at the child that got its account.
   * Returns false if the map has no such child.
   */
  boolean redirectRequest(int partition, RequestBatch batch, int index, int recordOffset) {
    int owner = map.getPartition(batch.getAccount(index));
    for (int child = owner; child >= map.getInitialCount(); ) {
      int parent = map.getSplits().get(child - map.getInitialCount()).parent();
      if (parent == partition) {
        return partitions[child].offerRedirected(batch, index, batch.getRecords(), recordOffset);
      }
      child = parent;
    }
    return false;
  }

  private @Nullable Reason submitBroadcast(Buffer record, long tag, long submitNs) {
    int id = usedBroadcastIds.nextClearBit(0);
    if (id == broadcastsById.size()) {
      broadcastsById.add(new Broadcast());
    }
    Broadcast broadcast = broadcastsById.get(id);
    broadcast.start(record, tag, partitions.length);
    for (int partition = 0; partition < partitions.length; partition++) {
      Reason refusal =
          partitions[partition].offerRequest(
              record, /* account= */ 0, RequestBatch.BROADCAST_DAY, id, submitNs);
      if (refusal != null) {
        broadcast.addResult(partition, refusalResult.reset(refusal, partition, Request.UNDATED));
      }
    }
    Result refusal = broadcast.findSummary(map);
    usedBroadcastIds.set(id, refusal == null);
    return refusal == null ? null : refusal.getReason();
  }

  private void reportBroadcastResult(int partition, RequestBatch batch, int index, Result result) {
    int id = (int) batch.getTag(index);
    Broadcast broadcast = broadcastsById.get(id);
    broadcast.addResult(partition, result);
    for (int version = 0; version < map.getVersion(); version++) {
      Split split = map.getSplits().get(version);
      if (split.parent() == partition
          && broadcast.addressChildIfNeeded(split, result.getSequence())) {
        boolean isQueued =
            partitions[split.child()].offerRedirected(batch, index, broadcast.getRecord(), 0);
        Invariants.check(
            isQueued, "a child's handover lasts while its parent has an earlier request");
      }
    }
    Result summary = broadcast.findSummary(map);
    if (summary != null) {
      handler.onResult(broadcast.getTag(), summary);
      usedBroadcastIds.clear(id);
    }
  }
}
