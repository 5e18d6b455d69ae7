package dev.orderpipe.cli.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.OrderState;
import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.OrderStatus;
import dev.orderpipe.protocol.Reason;
import org.junit.jupiter.api.Test;

class OrdersCommandTest {
  @Test
  void omitsTheFieldsThatAnOrderOfTheFirstReleaseLacks() {
    OrderState order =
        new OrderState(OrderStatus.OPEN, 7, 0, Reason.OK, null, null, 0, 0, Result.NOT_STORED, 0);

    assertThat(OrdersCommand.describeOrder(order, null).fieldNames())
        .toIterable()
        .containsExactly("sequence", "trading_day", "status", "order_type", "time_in_force");
  }
}
