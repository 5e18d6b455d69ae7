package dev.orderpipe.node.keys;

import dev.orderpipe.client.Result;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.auth.KeyChange;
import dev.orderpipe.protocol.auth.KeyChange.Action;
import dev.orderpipe.protocol.auth.KeyTable;
import dev.orderpipe.protocol.auth.Principals;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Revokes and issues the keys of single holders. Each method is safe to repeat. */
public record KeyHolders(KeyConnection connection) {
  /** A named operator if {@code name} is not empty, and otherwise {@code principal}. */
  public record Holder(int principal, String name) {
    public static Holder ofPrincipal(int principal) {
      return new Holder(principal, "");
    }

    public static Holder ofOperator(String name) {
      return new Holder(Principals.FIRST_NAMED_OPERATOR, name);
    }
  }

  /** A change, and its result in each partition. */
  public record LoggedChange(KeyChange change, List<Result> results) {}

  /** Returns the holder's revocation last. */
  public List<LoggedChange> revokeKey(Holder holder) throws IOException {
    KeyTable table = connection.queryTable();
    int principal =
        holder.name().isEmpty()
            ? holder.principal()
            : findOperator(table, holder.name())
                .orElseThrow(
                    () ->
                        new KeyProcedureException(
                            "no operator with the name " + holder.name() + " has had a key"));
    if (principal == connection.getOperatorPrincipal()) {
      throw new KeyProcedureException(
          "an operator cannot revoke the key that the command uses. Pass --operator with another"
              + " one, which 'orderpipe issue-key --named-operator' creates");
    }
    List<LoggedChange> changes = new ArrayList<>();
    // The first feed key derives from the first shared operator key.
    if (principal == Principals.OPERATOR
        && table.getOldestGeneration() == 0
        && !table.isRevoked(Principals.FEED, 0)) {
      changes.add(applyChange(new KeyChange(Action.REVOKE, Principals.FEED, 0, "")));
    }
    changes.add(
        applyChange(
            new KeyChange(Action.REVOKE, principal, table.getIssue(principal), holder.name())));
    return changes;
  }

  /**
   * Makes a key of {@code holder} valid: a new one if its last one is revoked, and otherwise that.
   * Afterwards the connection's node keys derive it.
   */
  public LoggedChange issueKey(Holder holder) throws IOException {
    KeyTable table = connection.queryTable();
    KeyRotation.checkCurrent(connection.getNodeKeys().getKeys());
    int principal =
        holder.name().isEmpty() ? holder.principal() : selectOperator(table, holder.name());
    int issue = table.getIssue(principal) + (table.isRevoked(principal) ? 1 : 0);
    if (issue > KeyTable.MAX_ISSUE) {
      throw new KeyProcedureException(
          "%s has had all its %d keys".formatted(Principals.describePrincipal(principal), issue));
    }
    LoggedChange logged = applyChange(new KeyChange(Action.ISSUE, principal, issue, holder.name()));
    KeyTable current = connection.getNodeKeys().getKeys().table();
    if (current.isRevoked(principal, issue) || !current.getName(principal).equals(holder.name())) {
      throw new KeyProcedureException(
          "another command has changed the same key meanwhile. Repeat this one");
    }
    return logged;
  }

  private LoggedChange applyChange(KeyChange change) throws IOException {
    List<Result> results = connection.logChange(change);
    connection.spreadChange(change, _ -> true);
    return new LoggedChange(change, results);
  }

  private static Optional<Integer> findOperator(KeyTable table, String name) {
    return table.findOperators(name).stream().min(Comparator.comparing(table::isRevoked));
  }

  /** For a new name, prefers a number that nobody has had. */
  private static int selectOperator(KeyTable table, String name) throws KeyProcedureException {
    Optional<Integer> known = findOperator(table, name);
    if (known.isPresent()) {
      return known.get();
    }
    return IntStream.range(Principals.FIRST_NAMED_OPERATOR, Principals.CLIENT_COUNT)
        .boxed()
        .filter(principal -> table.getName(principal).isEmpty() || table.isRevoked(principal))
        .min(Comparator.comparing(table::isRevoked))
        .orElseThrow(
            () ->
                new KeyProcedureException(
                    Limits.MAX_NAMED_OPERATORS
                        + " operators have a key, which is the limit. Revoke one first"));
  }
}
