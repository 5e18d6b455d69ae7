package dev.orderpipe.replica;

import static dev.orderpipe.protocol.Ranges.checkAtLeast;

import dev.orderpipe.multicast.LinkSettings;
import dev.orderpipe.replica.snapshot.TransferSettings;
import java.util.function.LongSupplier;

/**
 * The local limits of a replica. Decisions depend on them only through the log.
 *
 * @param link the bounds of its input and output links
 * @param minFreeDiskBytes the free space below which it reports a low disk
 * @param tableCapacity supplies the open orders or undated IDs for which it reports memory
 * @param overlapsStages whether a stage emits a backlog in several steps. The extra datagrams cost
 *     more than they gain where consecutive stages share cores; see journal/data-path.md.
 * @param plansOnSecondThread whether a core is free to prepare the batches of a backlog
 */
public record ReplicaSettings(
    LinkSettings link,
    TransferSettings transfer,
    long minFreeDiskBytes,
    LongSupplier tableCapacity,
    boolean overlapsStages,
    boolean plansOnSecondThread) {
  public ReplicaSettings {
    checkAtLeast("minFreeDiskBytes", minFreeDiskBytes, 0);
  }

  public ReplicaSettings withMemory(LinkSettings link, LongSupplier tableCapacity) {
    return new ReplicaSettings(
        link, transfer, minFreeDiskBytes, tableCapacity, overlapsStages, plansOnSecondThread);
  }
}
