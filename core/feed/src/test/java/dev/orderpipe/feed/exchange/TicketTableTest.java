package dev.orderpipe.feed.exchange;

import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class TicketTableTest {
  private final TicketTable tickets = new TicketTable(/* randomSeed= */ 1);

  @Test
  void acceptsEachTicketOnceAndThenItsSuccessor() throws IOException {
    long ticket = tickets.issueTicket(/* nonce= */ 7);
    tickets.redeemTicket(ticket);
    tickets.redeemTicket(ticket + 1);

    assertThatIOException().isThrownBy(() -> tickets.redeemTicket(ticket));
    assertThatIOException().isThrownBy(() -> tickets.redeemTicket(ticket + 1));
    assertThatIOException().isThrownBy(() -> tickets.issueTicket(/* nonce= */ 7));
  }

  @Test
  void evictsTheLeastRecentlyUsedTicket() throws IOException {
    long idle = tickets.issueTicket(/* nonce= */ -1);
    long busy = tickets.issueTicket(/* nonce= */ -2);
    for (int count = 0; count < 1000; count++) {
      tickets.issueTicket(count);
      tickets.redeemTicket(busy + count);
    }

    assertThatIOException().isThrownBy(() -> tickets.redeemTicket(idle));
  }
}
