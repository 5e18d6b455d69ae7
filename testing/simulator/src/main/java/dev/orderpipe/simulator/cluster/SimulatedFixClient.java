package dev.orderpipe.simulator.cluster;

import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.gateway.auth.AccountSet;
import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.auth.Permissions;
import dev.orderpipe.io.Agent;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulator.check.CheckFailure;
import dev.orderpipe.simulator.check.FixChecker;
import dev.orderpipe.simulator.check.FixMessage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * A FIX client of several gateways. Its clock and theirs are arbitrary, and step. It resends
 * messages of any age through any gateway, with or without a flag, and reuses ClOrdIDs. The
 * gateways pause and crash. A {@link FixChecker} checks every report.
 */
public final class SimulatedFixClient implements Agent {
  private static final int GATEWAY_COUNT = 3;
  private static final int ACCOUNT_COUNT = 2;
  private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int STEPS_PER_FAULT = 150;
  private static final int MAX_CLOCK_ERROR_SECONDS = 10 * 86_400;
  private static final int CL_ORD_ID = 11;
  private static final int ORDER_ID = 37;
  private static final int TEXT = 58;
  private static final int EXEC_TYPE = 150;
  private static final int BUSINESS_REJECT_REF_ID = 379;

  /** A connection has one attempt per ClOrdID in flight, so that a report names its attempt. */
  private record Connection(
      SimulatedFixGateway gateway, Map<String, FixChecker.Attempt> attemptsById) {}

  private final List<Connection> connections = new ArrayList<>();
  private final List<FixMessage> messages = new ArrayList<>();
  private final List<String> orderIds = new ArrayList<>();
  private final SimulatedCluster cluster;
  private final SimulatedProcess process;
  private final RandomGenerator random;
  private final FixChecker checker;
  private final ClientRegistry clients;
  private final String password;
  private Duration clockError = Duration.ZERO;
  private long nextStepNs;
  private int startCount;
  private boolean isSending = true;

  /** Starts at once. It uses the cluster's last accounts, and fills {@code clientDirectory}. */
  public SimulatedFixClient(SimulatedCluster cluster, FixChecker checker, Path clientDirectory)
      throws IOException {
    this.cluster = cluster;
    this.checker = checker;
    process = cluster.getSimulation().createProcess("fix-client");
    random = process.getRandom();
    clients = new ClientRegistry(clientDirectory);
    AccountSet accounts = AccountSet.parse("1-" + cluster.getConfig().accountCount());
    password = clients.addClient(FixMessage.CLIENT, new Permissions(accounts, Set.of()));
    for (int index = 0; index < GATEWAY_COUNT; index++) {
      connections.add(startGateway());
    }
    process.start(this);
  }

  /** Ends the requests and the gateways' faults. */
  public void stopRequests() {
    isSending = false;
    resumeGateways();
  }

  public boolean hasUnansweredAttempts() {
    return connections.stream().anyMatch(connection -> !connection.attemptsById.isEmpty());
  }

  public void stopProcesses() {
    process.crash();
    connections.forEach(connection -> connection.gateway.getProcess().crash());
  }

  @Override
  public int doWork(long nowNs) {
    if (nowNs < nextStepNs) {
      return 0;
    }
    nextStepNs = nowNs + INTERVAL_NS;
    connections.forEach(this::checkReports);
    if (isSending) {
      if (random.nextInt(STEPS_PER_FAULT) == 0) {
        injectFault();
      }
      sendMessage();
    }
    return 1;
  }

  @Override
  public long getNextDeadlineNs() {
    return nextStepNs;
  }

  private void checkReports(Connection connection) {
    for (Map<Integer, String> report : connection.gateway.pollMessages()) {
      String id = report.getOrDefault(CL_ORD_ID, report.get(BUSINESS_REJECT_REF_ID));
      // A final report must follow a pending one.
      boolean isPending =
          report.containsKey(EXEC_TYPE)
              && report.getOrDefault(TEXT, "").matches("(refused|unknown): .*");
      FixChecker.Attempt attempt =
          isPending ? connection.attemptsById.get(id) : connection.attemptsById.remove(id);
      if (attempt == null) {
        throw new CheckFailure(SimulatedFixClient.class, report + " answers no attempt");
      }
      if (checker.checkReport(attempt, report) && "0".equals(report.get(EXEC_TYPE))) {
        orderIds.add(report.get(ORDER_ID));
      }
    }
  }

  private void sendMessage() {
    boolean isResend = !messages.isEmpty() && random.nextInt(5) < 2;
    FixMessage message = isResend ? drawRecent(messages) : createMessage();
    if (isResend && random.nextInt(5) == 0) {
      // Some engines replace the time of a resend. That is another message, with the same values.
      message =
          new FixMessage(
              message.type(),
              message.account(),
              message.id(),
              readClock(),
              message.orderId(),
              message.orderDay(),
              message.quantity());
    }
    Connection connection = Draws.drawElement(random, connections);
    if (!connection.attemptsById.containsKey(message.id()) && !connection.gateway.pollClockStep()) {
      messages.add(message);
      connection.attemptsById.put(message.id(), checker.addAttempt(message));
      connection.gateway.sendMessage(message, isResend && random.nextInt(4) != 0);
    }
  }

  private FixMessage createMessage() {
    boolean reusesId = !messages.isEmpty() && random.nextInt(5) == 0;
    String id = reusesId ? drawRecent(messages).id() : "F" + messages.size();
    long account = cluster.getConfig().accountCount() - random.nextInt(ACCOUNT_COUNT);
    if (random.nextInt(200) == 0) {
      return new FixMessage(FixMessage.MASS_CANCEL, account, id, readClock(), "", 0, 0);
    } else if (orderIds.isEmpty() || random.nextInt(3) != 0) {
      return new FixMessage(
          FixMessage.ORDER, account, id, readClock(), "", 0, random.nextInt(1, 3));
    }
    String[] order = drawRecent(orderIds).split("-", 3);
    int orderDay = random.nextBoolean() ? Integer.parseInt(order[0]) : 0;
    return new FixMessage(
        FixMessage.CANCEL, Long.parseLong(order[1]), id, readClock(), order[2], orderDay, 0);
  }

  private <T> T drawRecent(List<T> elements) {
    return elements.get(elements.size() - Draws.drawLogUniform(random, 1, elements.size()));
  }

  private Instant readClock() {
    return Instant.EPOCH
        .plus(process.getClock().getEpochMicros(), ChronoUnit.MICROS)
        .plus(clockError)
        .truncatedTo(ChronoUnit.MILLIS);
  }

  private void injectFault() {
    int index = random.nextInt(GATEWAY_COUNT);
    SimulatedProcess gateway = connections.get(index).gateway.getProcess();
    resumeGateways();
    switch (random.nextInt(5)) {
      case 0 -> gateway.pause();
      case 1 -> gateway.setClockSkew(drawClockError(), /* rate= */ 1);
      case 2 -> {
        gateway.crash();
        connections.set(index, startGateway());
      }
      default -> clockError = drawClockError();
    }
  }

  private void resumeGateways() {
    connections.stream()
        .map(connection -> connection.gateway.getProcess())
        .filter(SimulatedProcess::isPaused)
        .forEach(SimulatedProcess::resume);
  }

  private Duration drawClockError() {
    int seconds = Draws.drawLogUniform(random, 1, MAX_CLOCK_ERROR_SECONDS);
    return Duration.ofSeconds(random.nextBoolean() ? seconds : -seconds);
  }

  private Connection startGateway() {
    SimulatedProcess gateway = cluster.getSimulation().createProcess("fix-gateway-" + ++startCount);
    gateway.setClockSkew(drawClockError(), /* rate= */ 1);
    GatewaySettings settings =
        GatewaySettings.DEFAULT.withRequestTimeout(
            Duration.ofMillis(Draws.drawLogUniform(random, 20, 5000)));
    try {
      return new Connection(
          new SimulatedFixGateway(
              gateway, cluster.createAccess(Principals.OPERATOR), settings, clients, password),
          new HashMap<>());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
