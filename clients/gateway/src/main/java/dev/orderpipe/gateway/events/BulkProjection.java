package dev.orderpipe.gateway.events;

import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.record.EndOfDayDecoder;
import dev.orderpipe.protocol.record.KillSwitchClient;
import dev.orderpipe.protocol.record.KillSwitchDecoder;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.TimeInForce;
import java.io.IOException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** The part of {@link OrderProjection} for the records that end many orders. */
final class BulkProjection {
  private final OrderEditor editor;
  private final OrderBook book;
  private final OrderEvent order;
  private final Supplier<PartitionMap> partitions;

  BulkProjection(OrderEditor editor, Supplier<PartitionMap> partitions) {
    this.editor = editor;
    this.partitions = partitions;
    book = editor.book;
    order = editor.order;
  }

  void applyMassCancel() throws IOException {
    endOrders(new long[] {editor.request.getAccount()}, _ -> true, editor.reason == Reason.PENDING);
  }

  /** The steps of a client's kill switch do not name their orders, so the last one ends all. */
  void applyKillSwitch() throws IOException {
    KillSwitchDecoder command =
        new KillSwitchDecoder()
            .wrap(
                editor.record.getBuffer(),
                editor.record.getBodyOffset(),
                KillSwitchDecoder.BLOCK_LENGTH,
                KillSwitchDecoder.SCHEMA_VERSION);
    if (command.cancelsOrders() == 0 || editor.reason == Reason.PENDING) {
      return;
    }
    boolean isRecall = editor.reason == Reason.RECALLED;
    switch (command.scope()) {
      case ACCOUNT -> endOrders(new long[] {command.target()}, _ -> true, isRecall);
      case FIRM -> endOrders(listOwnedAccounts(), _ -> true, isRecall);
      case CLIENT -> {
        long hash =
            KillSwitchClient.hashName(
                editor.record.getBuffer(), KillSwitchClient.getNameOffset(editor.record));
        endOrders(listOwnedAccounts(), candidate -> candidate.clientHash == hash, isRecall);
      }
      default -> {}
    }
  }

  void applyEndOfDay() throws IOException {
    int day =
        new EndOfDayDecoder()
            .wrap(
                editor.record.getBuffer(),
                editor.record.getBodyOffset(),
                EndOfDayDecoder.BLOCK_LENGTH,
                EndOfDayDecoder.SCHEMA_VERSION)
            .tradingDay();
    endOrders(
        listOwnedAccounts(),
        candidate -> candidate.timeInForce != TimeInForce.GTC && candidate.day <= day,
        editor.reason == Reason.RECALLED);
  }

  /** Returns the accounts that the partition had at this record, whatever splits have followed. */
  private long[] listOwnedAccounts() {
    PartitionMap map = partitions.get();
    return LongStream.of(book.index.listAccounts())
        .filter(
            account ->
                map.getLoggingPartition(map.getPartition(account), editor.record.getSequence())
                    == editor.partition)
        .toArray();
  }

  private void endOrders(long[] accounts, Predicate<OrderEvent> condition, boolean isRecall)
      throws IOException {
    boolean isExpiry = editor.record.getRecordType() == RecordType.END_OF_DAY;
    for (long key : book.index.listOpenKeys(accounts)) {
      book.reserveBytes(OrderEvent.MAX_ENCODED_BYTES);
      if (!editor.trySelectOrder(book.index.findOffset(key)) || !condition.test(order)) {
        continue;
      }
      if (!isRecall) {
        editor.closeOrder(isExpiry);
      } else if (!order.isRecalled) {
        order.isRecalled = true;
        order.isExpiring = isExpiry;
        editor.appendEvent(order.hasCancel() ? OrderChange.NONE : OrderChange.PENDING_CANCEL);
      }
    }
  }
}
