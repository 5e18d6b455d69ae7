package dev.orderpipe.node.keys;

import static java.util.Objects.requireNonNull;

import dev.orderpipe.node.keys.KeySurvey.Machine;
import dev.orderpipe.protocol.auth.KeyBundle;
import dev.orderpipe.protocol.auth.KeyChange;
import dev.orderpipe.protocol.auth.KeyChange.Action;
import dev.orderpipe.protocol.auth.KeyTable;
import dev.orderpipe.protocol.auth.Keyring;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.slot.KeyMessage.Status;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Replaces the node key, and so all keys. It keeps no state but the key file: a repeated run
 * continues with the generation that it finds there. See journal/key-management.md.
 */
public final class KeyRotation {
  /** A key ID has one byte, and each unfinished rotation of another machine leaves a key behind. */
  private static final int MAX_KEY_COUNT = 64;

  private final KeyConnection connection;
  private final Keyring keyring;
  private final Predicate<InetAddress> usesLocalFile;
  private final Consumer<String> report;

  /**
   * @param usesLocalFile whether a host of this site reads the command's own key file
   * @param report takes a line after each step
   */
  public KeyRotation(
      KeyConnection connection, Predicate<InetAddress> usesLocalFile, Consumer<String> report) {
    this.connection = connection;
    this.usesLocalFile = usesLocalFile;
    this.report = report;
    keyring = connection.getNodeKeys();
  }

  /** With {@code force}, retires the old keys although a machine or a client still needs them. */
  public void rotateKeys(boolean force) throws IOException {
    int generation = selectGeneration();
    long fingerprint =
        requireNonNull(keyring.getKeys().keys().get(generation)).computeFingerprint();
    Predicate<Status> hasKey = status -> status.fingerprint() == fingerprint && status.isStored();
    connection.requireAnswers(generation, hasKey, "has not stored generation " + generation);
    report.accept("Installed generation " + generation + " of the node key.");

    KeyChange activation = KeyChange.forGeneration(Action.ACTIVATE, generation);
    connection.logChange(activation);
    connection.spreadChange(activation, hasKey);
    report.accept("Activated it. Running clients now fetch their new keys.");

    List<String> obstacles = listObstacles(generation, hasKey);
    if (!obstacles.isEmpty() && !force) {
      throw new KeyProcedureException(
          "the old keys are still valid, because %s. Repeat the command later, or pass --force to lock those out"
              .formatted(String.join(", and ", obstacles)));
    }
    KeyChange retirement = KeyChange.forGeneration(Action.RETIRE, generation);
    connection.logChange(retirement);
    connection.spreadChange(retirement, Status::isStored);
    obstacles.forEach(
        obstacle -> report.accept("Locked out until it gets a new key file: " + obstacle + "."));
    report.accept("Retired all earlier keys.");
  }

  static void checkCurrent(KeyBundle nodeKeys) throws KeyProcedureException {
    int active = nodeKeys.table().getActiveGeneration();
    if (!nodeKeys.keys().containsKey(active)) {
      throw new KeyProcedureException(
          "this keys/node.key lacks the active generation " + active + ". Copy it from a server");
    }
  }

  /**
   * Returns the generation of an unfinished rotation that no node contradicts, or else a new one.
   */
  private int selectGeneration() throws IOException {
    KeyTable table = connection.queryTable();
    KeyBundle keys = keyring.getKeys();
    int newest = keys.getNewestGeneration();
    int highest = Math.max(newest, table.getActiveGeneration());
    long fingerprint = keys.keys().lastEntry().getValue().computeFingerprint();
    boolean isUnfinished = keys.keys().size() > 1;
    if (isUnfinished) {
      connection.awaitAnswers(newest, _ -> true);
    }
    for (Status status : connection.listAnswers()) {
      highest = Math.max(highest, status.newestGeneration());
      isUnfinished &= status.fingerprint() == 0 || status.fingerprint() == fingerprint;
    }
    if (!isUnfinished || highest > newest) {
      if (keys.keys().size() >= MAX_KEY_COUNT) {
        throw new KeyProcedureException(
            "keys/node.key has " + MAX_KEY_COUNT + " keys, which is the limit");
      }
      newest = highest + 1;
      keyring.addKey(newest, connection.generateKey());
    }
    keyring.synchronizeStore();
    return newest;
  }

  /** Waits until no client uses an old key, and returns what the retirement would lock out. */
  private List<String> listObstacles(int generation, Predicate<Status> hasKey) throws IOException {
    connection.awaitClients(generation);
    List<String> obstacles = new ArrayList<>();
    for (Machine machine : connection.listUnconfirmedMachines(hasKey)) {
      boolean isOwnSite = machine.siteId() == connection.getSiteId();
      if (!isOwnSite || !usesLocalFile.test(machine.host())) {
        obstacles.add(
            "machine %s%s does not answer"
                .formatted(machine.host().getHostAddress(), isOwnSite ? "" : " of the other site"));
      }
    }
    connection.listAnswers().stream()
        .map(Status::outdatedPrincipal)
        .filter(principal -> principal != Principals.NODES)
        .distinct()
        .forEach(
            principal ->
                obstacles.add(
                    "a process still uses the old key of "
                        + Principals.describePrincipal(principal)));
    return obstacles;
  }
}
