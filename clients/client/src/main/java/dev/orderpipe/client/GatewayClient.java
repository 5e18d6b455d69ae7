package dev.orderpipe.client;

import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.partition.PartitionMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The thread-safe API. It runs a {@link Gateway} on its own daemon thread.
 *
 * <p>Every future completes normally, with one of the four {@link Outcome outcomes}. Within a
 * partition, the requests of one thread are applied in the order of submission.
 *
 * <p>Dependent actions run in the order of the results, on a callback thread that does no other
 * work. They may block, submit, join and close. If they delay a future by 20 ms, the waiting
 * futures complete on other threads, in any order.
 */
public final class GatewayClient implements AutoCloseable {
  private final SystemEnvironment environment;
  private final FutureAdapter adapter;
  private final Thread thread;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private volatile boolean isCloseRequested;

  private GatewayClient(ClusterAccess access, GatewaySettings settings) throws IOException {
    environment = new SystemEnvironment();
    try {
      adapter = new FutureAdapter(environment, access, settings);
    } catch (IOException e) {
      environment.close();
      throw e;
    }
    thread =
        Thread.ofPlatform()
            .name("orderpipe-gateway-" + access.principal())
            .daemon()
            .unstarted(this::runPollingLoop);
  }

  /** Connects as gateway {@code gatewayId} with the default settings. */
  public static GatewayClient connect(Path clusterDirectory, int gatewayId) throws IOException {
    return connect(ClusterAccess.readGateway(clusterDirectory, gatewayId), GatewaySettings.DEFAULT);
  }

  /**
   * Blocks until {@link Gateway#finishConnect} succeeds.
   *
   * @throws java.net.ConnectException if the cluster does not respond, which is also the effect of
   *     a wrong key
   */
  public static GatewayClient connect(ClusterAccess access, GatewaySettings settings)
      throws IOException {
    GatewayClient client = new GatewayClient(access, settings);
    client.thread.start();
    try {
      client.adapter.getConnection().join();
      return client;
    } catch (CompletionException e) {
      client.close();
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      throw e;
    }
  }

  /** Submits a copy of {@code request}. Never waits for the cluster. */
  public CompletableFuture<Result> submit(Request request) {
    return adapter.submit(request);
  }

  /**
   * Submits a command that names no account, and returns the results by partition. A partition that
   * was split off after its parent had logged the command has its parent's result.
   */
  public CompletableFuture<List<Result>> submitToAllPartitions(Request command) {
    return submit(command.setAllPartitions())
        .thenApply(
            summary ->
                Objects.requireNonNullElseGet(
                    summary.getPartitionResults(),
                    () -> Collections.nCopies(getPartitionCount(), summary)));
  }

  /**
   * Reads all pages of the account's open orders, and returns them by sequence number. The future
   * fails with a {@link QueryException} if a page is not accepted. The feed library's {@code
   * OrderIdReader} finds their IDs.
   */
  public CompletableFuture<List<OrderState>> listOpenOrders(long account) {
    return new OpenOrderReader(
            cursor -> submit(new Request().setOpenOrdersQuery(account, cursor)),
            /* cursor= */ 0,
            Integer.MAX_VALUE)
        .readOrders()
        .thenApply(Page::entries);
  }

  /** Like {@link #listOpenOrders}, for its positions by symbol. A long one precedes a short one. */
  public CompletableFuture<List<Position>> listPositions(long account) {
    return new PageReader<>(
            cursor -> submit(new Request().setPositionsQuery(account, cursor)),
            Result::getPositions,
            Comparator.comparing(Position::symbol).thenComparing(Position::isShort))
        .readAllPages();
  }

  /** Returns whether every partition has an open session and accepts at least cancels. */
  public boolean isAvailable() {
    return adapter.isAvailable();
  }

  /**
   * See {@link Gateway#setDataLossHandler}. {@code handler} must not wait for a future of this
   * client.
   */
  public void setDataLossHandler(Consumer<DataLoss> handler) {
    adapter.setDataLossHandler(handler);
  }

  /** Grows with each split. */
  public int getPartitionCount() {
    return getPartitionMap().getPartitionCount();
  }

  /** See {@link Gateway#getPartitionMap}. */
  public PartitionMap getPartitionMap() {
    return adapter.getPartitionMap();
  }

  /** Returns the partition that holds {@code account}. */
  public int getPartition(long account) {
    return getPartitionMap().getPartition(account);
  }

  /**
   * Returns the date for a new request of {@code account}, such as 20270110, or {@link
   * Request#UNDATED} before its partition has responded. Store it with the request: a retry must
   * not call this again.
   */
  public int getCurrentDay(long account) {
    return getTradingDay(getPartition(account));
  }

  /** Like {@link #getCurrentDay}, for any account of {@code partition}. */
  public int getTradingDay(int partition) {
    return adapter.getTradingDay(partition);
  }

  /** Returns the latest known calendar of {@code partition}, or null before it has responded. */
  public @Nullable TradingCalendar getCalendar(int partition) {
    return adapter.getCalendar(partition);
  }

  /**
   * Completes pending futures as unknown or refused, and ends the client's threads. Does not wait
   * for dependent actions.
   */
  @Override
  public void close() {
    isCloseRequested = true;
    environment.stop();
    termination.join();
  }

  private void runPollingLoop() {
    try {
      while (!isCloseRequested) {
        environment.run(adapter);
        // An interrupt, for example of the whole thread group, ends run() but not the client.
        Thread.interrupted();
      }
    } catch (RuntimeException | Error e) {
      adapter.getConnection().completeExceptionally(e);
      throw e;
    } finally {
      try (environment) {
        adapter.close();
      } finally {
        termination.complete(null);
      }
    }
  }
}
