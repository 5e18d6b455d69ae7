package dev.orderpipe.gateway.fix;

import dev.orderpipe.gateway.auth.AccountSet;
import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.auth.ClientReloader;
import dev.orderpipe.gateway.auth.Permissions;
import dev.orderpipe.gateway.dispatch.RequestQuota;
import dev.orderpipe.gateway.events.EventRing;
import dev.orderpipe.gateway.events.TestFeed;
import dev.orderpipe.gateway.fix.order.FieldPolicy;
import dev.orderpipe.gateway.fix.order.OrderApplication;
import dev.orderpipe.gateway.fix.session.SessionContext;
import dev.orderpipe.gateway.fix.store.RequestJournalFile;
import dev.orderpipe.gateway.fix.store.SessionStore;
import dev.orderpipe.gateway.fix.store.StoreDirectory;
import dev.orderpipe.gateway.monitoring.GatewayMetrics;
import dev.orderpipe.gateway.net.Protocol;
import dev.orderpipe.io.Clock;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The FIX front end without sockets, on a manual clock. Client desk-a may use accounts 1 and 2, and
 * desk-b account 3. Trading days end at midnight UTC.
 */
final class FixFixture implements Clock {
  static final Instant START = Instant.parse("2027-01-08T12:00:00Z");
  static final int TODAY = 20270108;
  static final int YESTERDAY = 20270107;
  static final String NOW = "20270108-12:00:00.000";
  static final String ORDER = "1=1|11=A|55=IBM|54=1|38=10|40=2|44=2.5|60=" + NOW;

  final FakePipeline pipeline = new FakePipeline();
  final ClientRegistry clients;
  final String password;
  final GatewayMetrics metrics = new GatewayMetrics();
  final TestFeed feed = new TestFeed(this, EventRing.MIN_BYTES);

  int machineCrashCount;
  Duration epochOffset = Duration.ZERO;

  /** Applies to the stores that are created later. */
  int storeBytes = StoreDirectory.DEFAULT_STORE_MIB << 20;

  private final Map<String, ByteBuffer> storeBytesByClient = new HashMap<>();
  private final Path directory;
  private OrderApplication application;
  private ClientReloader reloader;
  private SessionContext context;
  private long elapsedNs;

  FixFixture(Path directory) throws IOException {
    this.directory = directory;
    clients = new ClientRegistry(directory);
    password = clients.addClient("desk-a", new Permissions(AccountSet.parse("1-2"), Set.of()));
    clients.addClient("desk-b", new Permissions(AccountSet.parse("3"), Set.of()));
    restartGateway();
  }

  /** As after SIGKILL, only the bytes of the stores remain. */
  void restartGateway() {
    pipeline.calls.clear();
    reloader = new ClientReloader(clients, this);
    FieldPolicy policy = new FieldPolicy("EUR", Set.of(7001));
    feed.restartGateway();
    application =
        new OrderApplication(
            new OrderApplication.Context(
                pipeline,
                feed.events,
                TestFeed.GATEWAY_ID,
                policy,
                name -> new RequestJournalFile(directory.resolve(name + ".pending")),
                this,
                () -> {}));
    application.cancelOrdersOfPreviousProcess();
    context =
        new SessionContext(
            this,
            reloader,
            this::openStore,
            new RequestQuota(pipeline, /* threadCount= */ 1),
            metrics,
            Runnable::run,
            application);
  }

  /** Accepts the submitted requests, and returns their number. */
  int acceptRequests() {
    int count = 0;
    for (; !pipeline.calls.isEmpty(); count++) {
      pipeline.acceptCall();
    }
    return count;
  }

  /** Reports the new events. */
  void runApplication() {
    while (application.doWork(elapsedNs) > 0) {
      Thread.onSpinWait();
    }
  }

  void reloadClients() {
    reloader.reloadClients();
  }

  TestConnection openConnection() {
    return new TestConnection(context);
  }

  Protocol createProtocol(Protocol.Peer peer) {
    return context.createConnection(peer);
  }

  String formatLogon() {
    return "35=A|49=desk-a|56=ORDERPIPE|34=1|52=" + NOW + "|98=0|108=30|141=Y|554=" + password;
  }

  TestConnection logOn() {
    TestConnection connection = openConnection();
    connection.sendFields(formatLogon());
    connection.expectMessage("35=A", "34=1", "108=30", "141=Y");
    return connection;
  }

  /** Continues the session. The caller checks the reply. */
  TestConnection reconnect(int logonNumber) {
    TestConnection connection = openConnection();
    connection.sendFields(formatLogon().replace("|141=Y", "").replace("34=1", "34=" + logonNumber));
    return connection;
  }

  void advanceTime(Duration duration, TestConnection... connections) {
    for (long step = 0; step < duration.toMillis() / 100; step++) {
      for (int slice = 0; slice < 10; slice++) {
        elapsedNs += TimeUnit.MILLISECONDS.toNanos(10);
        runApplication();
      }
      Stream.of(connections).forEach(TestConnection::checkTimers);
    }
  }

  void pauseProcess(Duration duration) {
    elapsedNs += duration.toNanos();
    runApplication();
  }

  private SessionStore openStore(String name) {
    ByteBuffer bytes =
        storeBytesByClient.computeIfAbsent(name, _ -> ByteBuffer.allocate(storeBytes));
    return new SessionStore(bytes, (_, _) -> true, machineCrashCount, name.hashCode());
  }

  @Override
  public long getMonotonicNs() {
    return elapsedNs;
  }

  @Override
  public long getEpochMicros() {
    return START.plus(epochOffset).toEpochMilli() * 1000;
  }
}
