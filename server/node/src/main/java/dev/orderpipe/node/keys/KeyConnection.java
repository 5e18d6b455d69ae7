package dev.orderpipe.node.keys;

import static java.util.Objects.requireNonNull;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.Gateway;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.io.Agent;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Invariants;
import dev.orderpipe.node.keys.KeySurvey.Machine;
import dev.orderpipe.node.keys.KeySurvey.Target;
import dev.orderpipe.node.split.SplitClient;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.KeyChange;
import dev.orderpipe.protocol.auth.KeyRevokedException;
import dev.orderpipe.protocol.auth.KeyTable;
import dev.orderpipe.protocol.auth.Keyring;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.config.ClusterConfig;
import dev.orderpipe.protocol.slot.KeyMessage.Status;
import dev.orderpipe.protocol.transport.KeyExchange;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A command's two ways into a running cluster: an operator's session, and a {@link KeySurvey}. */
public final class KeyConnection implements Agent, AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** Who changes the keys, and why. */
  public record Origin(String operator, String cause) {}

  private final Environment environment;
  private final ClusterConfig config;
  private final SplitClient.Driver driver;
  private final Origin origin;
  private final Keyring keyring;
  private final Keyring operatorKeys;
  private final KeySurvey survey;
  private final Gateway gateway;

  private @Nullable Result result;

  /** Without {@code nodeKeys}, the connection can only revoke. */
  public KeyConnection(
      Environment environment,
      ClusterAccess operator,
      @Nullable Keyring nodeKeys,
      Origin origin,
      SplitClient.Driver driver)
      throws IOException {
    this.environment = environment;
    this.origin = origin;
    this.driver = driver;
    config = operator.config();
    operatorKeys = operator.key().openKeyring(Principals.OPERATOR);
    keyring = nodeKeys == null ? operatorKeys : nodeKeys;
    survey = new KeySurvey(environment, config, keyring);
    gateway =
        new Gateway(
            environment, operator, GatewaySettings.DEFAULT, (_, answer) -> result = answer.copy());
  }

  @Override
  public int doWork(long nowNs) {
    return gateway.doWork(nowNs) + survey.doWork(nowNs);
  }

  @Override
  public long getNextDeadlineNs() {
    return Math.min(gateway.getNextDeadlineNs(), survey.getNextDeadlineNs());
  }

  @Override
  public void close() {
    gateway.close();
  }

  int getOperatorPrincipal() {
    return operatorKeys.getPrincipal();
  }

  Keyring getNodeKeys() {
    Invariants.check(hasNodeKeys(), "the command has the node key");
    return keyring;
  }

  Key generateKey() {
    return Key.generate(environment.getRandom());
  }

  /** Returns what the nodes know to be valid. */
  KeyTable queryTable() throws IOException {
    awaitAnswers(keyring.getKeys().getSendingGeneration(), _ -> true);
    checkOperatorKey();
    if (listAnswers().isEmpty()) {
      throw new KeyProcedureException(
          "no node answers: the cluster is stopped or unreachable, or the keys in this directory"
              + " are retired");
    }
    return survey.getTable().merge(keyring.getKeys().table());
  }

  /** Returns the results by partition, once every partition has committed {@code change}. */
  List<Result> logChange(KeyChange change) throws IOException {
    Request command =
        new Request().setKeyChange(change, origin.operator(), origin.cause()).setAllPartitions();
    long deadlineNs = getDeadlineNs(TIMEOUT);
    while (true) {
      result = null;
      Reason refusal = gateway.submit(command, 0);
      if (refusal == null) {
        environment.wakeUp();
        driver.runUntil(this, () -> result != null);
        Result summary = requireNonNull(result);
        if (summary.getOutcome() == Outcome.ACCEPTED) {
          checkPartitionCount();
          return Objects.requireNonNullElse(summary.getPartitionResults(), List.of(summary));
        }
        refusal = summary.getReason();
      }
      checkOperatorKey();
      if (getNowNs() > deadlineNs) {
        throw new KeyProcedureException(
            "not every partition has confirmed \"%s\" (%s). It is safe to repeat the command"
                .formatted(change.describeChange(), refusal));
      }
      runFor(RETRY_DELAY);
    }
  }

  /**
   * Passes a logged {@code change} on to the processes that have no log, and returns once those
   * that answer have it.
   */
  void spreadChange(KeyChange change, Predicate<Status> condition) throws IOException {
    KeyTable expected = KeyTable.INITIAL.withChange(change);
    if (hasNodeKeys()) {
      keyring.mergeTable(expected);
      keyring.synchronizeStore();
    }
    requireAnswers(
        keyring.getKeys().getSendingGeneration(),
        status -> status.table().includes(expected) && condition.test(status),
        "has not stored \"" + change.describeChange() + "\"");
  }

  /**
   * Like {@link #awaitAnswers}, but fails with {@code problem} and the first process that has it.
   */
  void requireAnswers(int generation, Predicate<Status> condition, String problem)
      throws IOException {
    if (!awaitAnswers(generation, condition)) {
      Target target = findPendingTarget(condition).orElseThrow();
      throw new KeyProcedureException(
          ("the process at %s:%d %s; see its log. If its keys directory is read-only, copy"
                  + " keys/node.key there. It is safe to repeat the command")
              .formatted(
                  target.address.getAddress().getHostAddress(), target.address.getPort(), problem));
    }
  }

  /**
   * Offers {@code generation}, and returns true once each process meets {@code condition} or is
   * silent, or false after a timeout.
   */
  boolean awaitAnswers(int generation, Predicate<Status> condition) throws IOException {
    survey.startOffer(generation);
    long deadlineNs = getDeadlineNs(TIMEOUT);
    driver.runUntil(this, () -> findPendingTarget(condition).isEmpty() || getNowNs() > deadlineNs);
    return findPendingTarget(condition).isEmpty();
  }

  /**
   * Waits, up to a timeout, until no client has used an old key for a while. A client may have been
   * unable to during an outage, so that time does not count.
   */
  void awaitClients(int generation) throws IOException {
    survey.startOffer(generation);
    long startNs = getNowNs();
    driver.runUntil(
        this,
        () -> {
          long nowNs = getNowNs();
          return nowNs > startNs + TIMEOUT.toNanos()
              || (nowNs > startNs + KeyExchange.OUTDATED_USE_NS
                  && nowNs > survey.getLastReturnNs() + 2 * KeyExchange.OUTDATED_USE_NS
                  && findPendingTarget(status -> status.outdatedPrincipal() == Principals.NODES)
                      .isEmpty());
        });
  }

  /** Returns the latest answers to the current offer. */
  List<Status> listAnswers() {
    return survey.getTargets().stream()
        .map(target -> target.status)
        .filter(Objects::nonNull)
        .toList();
  }

  /**
   * Returns the machines of which no process has answered the current offer with {@code condition}.
   */
  List<Machine> listUnconfirmedMachines(Predicate<Status> condition) {
    Map<Machine, Boolean> confirmations = new LinkedHashMap<>();
    for (Target target : survey.getTargets()) {
      confirmations.merge(
          target.getMachine(),
          !target.isSilent() && target.status != null && condition.test(target.status),
          Boolean::logicalOr);
    }
    return confirmations.keySet().stream()
        .filter(machine -> !confirmations.getOrDefault(machine, false))
        .toList();
  }

  long getSiteId() {
    return config.getSiteId();
  }

  private void runFor(Duration duration) throws IOException {
    long deadlineNs = getDeadlineNs(duration);
    driver.runUntil(this, () -> getNowNs() >= deadlineNs);
  }

  private Optional<Target> findPendingTarget(Predicate<Status> condition) {
    return survey.getTargets().stream()
        .filter(
            target ->
                !target.isSilent() && (target.status == null || !condition.test(target.status)))
        .findFirst();
  }

  private void checkOperatorKey() throws KeyRevokedException {
    if (gateway.isKeyRevoked()) {
      throw new KeyRevokedException(getOperatorPrincipal());
    }
  }

  /** The survey would miss the machines of the other partitions. */
  private void checkPartitionCount() throws KeyProcedureException {
    if (hasNodeKeys() && gateway.getPartitionCount() > config.getPartitionCount()) {
      throw new KeyProcedureException(
          "the cluster has %d partitions, but this cluster.toml has %d. Copy it from a server, and repeat the command"
              .formatted(gateway.getPartitionCount(), config.getPartitionCount()));
    }
  }

  private boolean hasNodeKeys() {
    return keyring.getPrincipal() == Principals.NODES;
  }

  private long getDeadlineNs(Duration delay) {
    return getNowNs() + delay.toNanos();
  }

  private long getNowNs() {
    return environment.getClock().getMonotonicNs();
  }
}
