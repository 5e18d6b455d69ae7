package dev.orderpipe.chaos;

import static dev.orderpipe.chaos.Promises.checkPromise;

import dev.orderpipe.client.Result;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A second instance of a gateway starts while the first is sending, and resends its requests. */
final class DuplicateGateway {
  private static final int REQUEST_COUNT = 20_000;

  private DuplicateGateway() {}

  static void runGatewayTwice(ScenarioContext context) throws IOException {
    String prefix = Long.toHexString(context.getRandom().nextLong());
    List<String> ids = IntStream.range(0, REQUEST_COUNT).mapToObj(i -> prefix + "-" + i).toList();
    try (SpareGateway older = new SpareGateway(context.getCluster())) {
      long initialBalance = queryBalance(context, older);
      List<CompletableFuture<Result>> originals = ids.stream().map(older::submitDeposit).toList();
      try (SpareGateway newer = new SpareGateway(context.getCluster())) {
        checkPromise(
            !older.submitDeposit(prefix).join().getOutcome().isDecision(),
            "a fenced gateway gets no decision");
        checkRetries(awaitResults(originals), submitUntilDecided(context, newer, ids));
        checkPromise(
            queryBalance(context, newer) == initialBalance + REQUEST_COUNT,
            "each deposit is applied exactly once");
      }
    }
  }

  private static void checkRetries(List<Result> originals, List<Result> retries) {
    long previousSequence = 0;
    for (int i = 0; i < originals.size(); i++) {
      Result original = originals.get(i);
      Result retry = retries.get(i);
      if (original.getOutcome().isDecision()) {
        checkPromise(
            retry.isDuplicate() && retry.getSequence() == original.getSequence(),
            "a retry returns the original decision");
        checkPromise(
            original.getSequence() > previousSequence, "requests are applied in the order sent");
        previousSequence = original.getSequence();
      }
    }
  }

  private static List<Result> submitUntilDecided(
      ScenarioContext context, SpareGateway gateway, List<String> ids) throws IOException {
    return context.awaitValue(
        "the decisions of the resent requests",
        () -> awaitResults(ids.stream().map(gateway::submitDeposit).toList()),
        results -> results.stream().allMatch(result -> result.getOutcome().isDecision()));
  }

  private static long queryBalance(ScenarioContext context, SpareGateway gateway)
      throws IOException {
    return context
        .awaitValue(
            "the balance", gateway::queryAccount, result -> result.getOutcome().isDecision())
        .getBalance();
  }

  private static List<Result> awaitResults(List<CompletableFuture<Result>> futures) {
    return futures.stream().map(CompletableFuture::join).toList();
  }
}
