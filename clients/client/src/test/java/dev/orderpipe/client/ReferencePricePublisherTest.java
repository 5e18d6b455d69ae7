package dev.orderpipe.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.record.BatchLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReferencePricePublisherTest {
  private final List<Long> sentPrices = new ArrayList<>();
  private final List<CompletableFuture<List<Result>>> answers = new ArrayList<>();
  private final ReferencePricePublisher publisher =
      new ReferencePricePublisher(
          request -> {
            sentPrices.add(request.getRecord().getLong(BatchLayout.RECORD_HEADER_BYTES));
            answers.add(new CompletableFuture<>());
            return answers.getLast();
          });

  @Test
  void sendsOnlyTheLatestPriceAfterTheOneInFlight() {
    publisher.publishPrice("IBM", 1);
    publisher.publishPrice("IBM", 2);
    publisher.publishPrice("IBM", 3);
    publisher.publishPrice("SAP", 9);
    assertThat(sentPrices).containsExactly(1L, 9L);

    answers.getFirst().complete(List.of());
    answers.getLast().complete(List.of());
    publisher.publishPrice("IBM", 4);
    assertThat(sentPrices).containsExactly(1L, 9L, 3L, 4L);
  }
}
