package dev.orderpipe.simulator.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.auth.ClientReloader;
import dev.orderpipe.gateway.dispatch.Dispatcher;
import dev.orderpipe.gateway.dispatch.RequestQuota;
import dev.orderpipe.gateway.events.OrderEvents;
import dev.orderpipe.gateway.fix.order.FieldPolicy;
import dev.orderpipe.gateway.fix.order.OrderApplication;
import dev.orderpipe.gateway.fix.session.SessionContext;
import dev.orderpipe.gateway.fix.store.RequestJournal;
import dev.orderpipe.gateway.fix.store.SessionStore;
import dev.orderpipe.gateway.monitoring.GatewayMetrics;
import dev.orderpipe.gateway.net.Protocol;
import dev.orderpipe.io.Agent;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulator.check.CheckFailure;
import dev.orderpipe.simulator.check.FixMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The production FIX front end in a simulated process, with one connection in memory. */
final class SimulatedFixGateway implements Protocol.Peer {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS").withZone(ZoneOffset.UTC);

  private static final int STORE_BYTES = 1 << 20;

  private final StringBuilder receivedText = new StringBuilder();
  private final SimulatedProcess process;
  private final Protocol connection;
  private int nextNumber = 1;
  private long clockOffsetMillis;

  SimulatedFixGateway(
      SimulatedProcess process,
      ClusterAccess access,
      GatewaySettings settings,
      ClientRegistry clients,
      String password)
      throws IOException {
    this.process = process;
    Dispatcher dispatcher = new Dispatcher(process, access, settings);
    OrderApplication application =
        new OrderApplication(
            new OrderApplication.Context(
                dispatcher,
                OrderEvents.createUnconnected(process.getClock()),
                access.principal(),
                new FieldPolicy("USD", Set.of()),
                _ -> RequestJournal.NONE,
                process.getClock(),
                process::wakeUp));
    connection =
        new SessionContext(
                process.getClock(),
                new ClientReloader(clients, process.getClock()),
                _ ->
                    new SessionStore(
                        ByteBuffer.allocate(STORE_BYTES),
                        (_, _) -> true,
                        /* crashCount= */ 0,
                        /* nameHash= */ 0),
                new RequestQuota(dispatcher, /* threadCount= */ 1),
                new GatewayMetrics(),
                Runnable::run,
                application)
            .createConnection(this);
    process.start(
        new Agent() {
          @Override
          public int doWork(long nowNs) {
            return dispatcher.doWork(nowNs) + application.doWork(nowNs);
          }

          @Override
          public long getNextDeadlineNs() {
            return Math.min(dispatcher.getNextDeadlineNs(), application.getNextDeadlineNs());
          }
        });
    sendFields('A', "98=0|108=999|141=Y|554=" + password);
    if (!"A".equals(pollMessages().getFirst().get(35))) {
      throw new CheckFailure(SimulatedFixGateway.class, "the Logon was refused");
    }
  }

  SimulatedProcess getProcess() {
    return process;
  }

  /** The session caches its wall clock briefly, so a message right after a step would end it. */
  boolean pollClockStep() {
    long previousMillis = clockOffsetMillis;
    clockOffsetMillis =
        process.getClock().getEpochMicros() / 1000
            - process.getClock().getMonotonicNs() / 1_000_000;
    return Math.abs(clockOffsetMillis - previousMillis) > 1;
  }

  /** SendingTime(52) follows the gateway's clock, or the session would end. */
  void sendMessage(FixMessage message, boolean isFlagged) {
    String orderId =
        "|37=%d-%d-%s".formatted(message.orderDay(), message.account(), message.orderId());
    String values =
        switch (message.type()) {
          case FixMessage.ORDER -> "55=IBM|54=1|40=2|44=0.0001|38=" + message.quantity();
          case FixMessage.CANCEL ->
              "55=IBM|54=1|41=" + message.orderId() + (message.orderDay() == 0 ? "" : orderId);
          default -> "530=7";
        };
    sendFields(
        message.type(),
        "%s1=%d|11=%s|60=%s|%s"
            .formatted(
                isFlagged ? "97=Y|" : "",
                message.account(),
                message.id(),
                TIME_FORMAT.format(message.transactTime()),
                values));
    process.wakeUp();
  }

  /** Returns the fields of the messages since the last call. */
  List<Map<Integer, String>> pollMessages() {
    connection.writeOutput();
    List<Map<Integer, String>> messages = new ArrayList<>();
    for (String field : receivedText.toString().split("\001", -1)) {
      String[] parts = field.split("=", 2);
      if (parts[0].equals("8")) {
        messages.add(new TreeMap<>());
      } else if (parts.length == 2) {
        messages.getLast().put(Integer.parseInt(parts[0]), parts[1]);
      }
    }
    receivedText.setLength(0);
    return messages;
  }

  @Override
  public String getAddress() {
    return process.getName();
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void sendBytes(ByteBuffer bytes) {
    receivedText.append(ISO_8859_1.decode(bytes));
  }

  @Override
  public void resumeProtocol() {}

  private void sendFields(char type, String fields) {
    Instant now = Instant.EPOCH.plus(process.getClock().getEpochMicros(), ChronoUnit.MICROS);
    String body =
        "35=%c|49=%s|56=ORDERPIPE|34=%d|52=%s|%s|"
            .formatted(type, FixMessage.CLIENT, nextNumber++, TIME_FORMAT.format(now), fields);
    String text = ("8=FIX.4.4|9=" + body.length() + "|" + body).replace('|', '\001');
    ByteBuffer input = ISO_8859_1.encode(text + "10=%03d\001".formatted(text.chars().sum() % 256));
    connection.processInput(input);
    // A Logon completes in a second call, after its password has been checked.
    connection.processInput(input);
    if (input.hasRemaining() || connection.isFinished()) {
      throw new CheckFailure(
          SimulatedFixGateway.class, "the session no longer reads: " + pollMessages());
    }
  }
}
