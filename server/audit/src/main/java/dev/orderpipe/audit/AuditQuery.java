package dev.orderpipe.audit;

import dev.orderpipe.audit.HistorySelection.UnprovedFiles;
import dev.orderpipe.protocol.config.NodeConfig;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.subscriber.FeedEvent;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What an audit exports. A null value does not restrict it.
 *
 * @param id also selects the requests that name it
 * @param sequencerName the only sequencer whose files are read
 * @param includesUnproved whether rows before a gap are exported even from the archive
 */
public record AuditQuery(
    AuditRange range,
    @Nullable Integer partition,
    @Nullable Long account,
    @Nullable String id,
    @Nullable String sequencerName,
    boolean includesUnproved) {
  /** An account's earlier rows are in the ancestors of its partition. */
  boolean includesPartition(int candidate, PartitionMap map) {
    return (partition == null || partition == candidate)
        && (account == null || map.isInSubtree(map.getPartition(account), candidate));
  }

  boolean includesSequencer(NodeConfig node) {
    return sequencerName == null
        || sequencerName.equals(node.name())
        || sequencerName.equals(node.getFileName());
  }

  UnprovedFiles selectUnprovedFiles() {
    if (includesUnproved) {
      return UnprovedFiles.ALL;
    }
    return range.hasStart() ? UnprovedFiles.OWN : UnprovedFiles.REQUIRED;
  }

  /** Returns a test that spares most requests of other accounts from being decoded. */
  Predicate<BatchReader> createRecordFilter() {
    return account == null ? _ -> true : LoggedRecords.createAccountFilter(account);
  }

  boolean includesEvent(FeedEvent event) {
    return (account == null
            || (account == event.getAccount() && AuditColumn.ACCOUNT.getValue(event) != null))
        && (id == null
            || id.equals(AuditColumn.ID.getValue(event))
            || id.equals(AuditColumn.ORDER_ID.getValue(event)));
  }
}
