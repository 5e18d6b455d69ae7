package dev.orderpipe.workload.load;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.client.TradingCalendar;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.config.ClusterDirectory;
import dev.orderpipe.workload.generator.Brokerage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The operator commands of a run. It connects only once it has one, because that needs the key. */
final class LoadOperator implements AutoCloseable {
  private static final int MAX_PENDING_COMMANDS = 256;

  private final Queue<CompletableFuture<Result>> results = new ArrayDeque<>();
  private final ClusterDirectory directory;

  private final Duration timeout;
  private final @Nullable BrokerageSetup brokerageSetup;
  private @Nullable GatewayClient client;

  LoadOperator(ClusterDirectory directory, Duration timeout, LoadState state) {
    this.directory = directory;
    this.timeout = timeout;

    Brokerage brokerage = state.workload().getBrokerage();
    brokerageSetup =
        brokerage == null
            ? null
            : new BrokerageSetup(brokerage, new RequestFactory(state.workload(), state.days()));
  }

  GatewayClient connect() throws IOException {
    if (client == null) {
      client =
          GatewayClient.connect(
              ClusterAccess.readOperator(directory.path()),
              GatewaySettings.DEFAULT.withRequestTimeout(timeout));
    }
    return client;
  }

  /** Does nothing for other traffic, like {@link #setRunControls}. */
  void setUpBrokerage() throws IOException {
    if (brokerageSetup != null) {
      connect();
      brokerageSetup.forEachControl(this::submitCommand);
      awaitCommands();
    }
  }

  void setRunControls(boolean isEnabled) throws IOException {
    if (brokerageSetup != null) {
      connect();
      brokerageSetup.forEachRunControl(isEnabled, this::submitCommand);
      awaitCommands();
      close();
    }
  }

  /** Does not wait for the results. */
  void submitEndOfDay() throws IOException {
    for (int partition = 0; partition < connect().getPartitionCount(); partition++) {
      TradingCalendar calendar = connect().getCalendar(partition);
      int number = calendar == null ? 1 : calendar.getEndOfDayCount() + 1;
      submitCommand(
          new Request().setEndOfDay(number, "bench", "generated load").setPartition(partition));
    }
  }

  void awaitCommands() {
    awaitPendingCount(0);
  }

  /** A later command connects again. */
  @Override
  public void close() {
    if (client != null) {
      client.close();
      client = null;
    }
  }

  private void submitCommand(Request command) {
    awaitPendingCount(MAX_PENDING_COMMANDS - 1);
    results.add(Objects.requireNonNull(client).submit(command));
  }

  private void awaitPendingCount(int maxCount) {
    while (results.size() > maxCount) {
      Result result = results.remove().join();
      if (result.getOutcome() != Outcome.ACCEPTED) {
        throw new UncheckedIOException(
            new IOException("an operator command of the run got " + result));
      }
    }
  }
}
