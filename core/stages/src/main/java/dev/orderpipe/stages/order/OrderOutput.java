package dev.orderpipe.stages.order;

import dev.orderpipe.protocol.record.BatchReader;
import dev.orderpipe.protocol.record.BatchWriter;
import dev.orderpipe.protocol.record.DepositDecoder;
import dev.orderpipe.protocol.record.NewCancelEncoder;
import dev.orderpipe.protocol.record.NewDepositEncoder;
import dev.orderpipe.protocol.record.NewOrderEncoder;
import dev.orderpipe.protocol.record.OrderDecoder;
import dev.orderpipe.protocol.record.RetryEncoder;

/** Encodes the order stage's output records, which contain no strings. */
final class OrderOutput {
  private static final int VERSION = OrderDecoder.SCHEMA_VERSION;

  private final OrderDecoder order = new OrderDecoder();
  private final DepositDecoder deposit = new DepositDecoder();
  private final NewOrderEncoder newOrder = new NewOrderEncoder();
  private final NewCancelEncoder newCancel = new NewCancelEncoder();
  private final NewDepositEncoder newDeposit = new NewDepositEncoder();
  private final RetryEncoder retry = new RetryEncoder();

  void appendNewOrder(BatchReader input, BatchWriter output) {
    order.wrap(input.getBuffer(), input.getBodyOffset(), OrderDecoder.BLOCK_LENGTH, VERSION);
    newOrder
        .wrap(output.getBuffer(), output.getBodyOffset())
        .account(order.account())
        .quantity(order.quantity())
        .price(order.price());
    output.endRecord(NewOrderEncoder.TEMPLATE_ID, NewOrderEncoder.BLOCK_LENGTH);
  }

  void appendNewCancel(long account, long orderSequence, BatchWriter output) {
    newCancel
        .wrap(output.getBuffer(), output.getBodyOffset())
        .account(account)
        .orderSequence(orderSequence);
    output.endRecord(NewCancelEncoder.TEMPLATE_ID, NewCancelEncoder.BLOCK_LENGTH);
  }

  void appendNewDeposit(BatchReader input, BatchWriter output) {
    deposit.wrap(input.getBuffer(), input.getBodyOffset(), DepositDecoder.BLOCK_LENGTH, VERSION);
    newDeposit
        .wrap(output.getBuffer(), output.getBodyOffset())
        .account(deposit.account())
        .amount(deposit.amount());
    output.endRecord(NewDepositEncoder.TEMPLATE_ID, NewDepositEncoder.BLOCK_LENGTH);
  }

  void appendRetry(long originalSequence, BatchWriter output) {
    retry.wrap(output.getBuffer(), output.getBodyOffset()).originalSequence(originalSequence);
    output.endRecord(RetryEncoder.TEMPLATE_ID, RetryEncoder.BLOCK_LENGTH);
  }
}
