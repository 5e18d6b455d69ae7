package dev.orderpipe.protocol.auth;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.orderpipe.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which keys are valid. It holds no secret. A rotation starts a <em>generation</em> of the node
 * key, and so of all keys. Within each generation, a holder has one key for each <em>issue</em>, of
 * which at most one is valid. Immutable; every value only grows, so tables can be merged in any
 * order.
 */
public final class KeyTable {
  /** An envelope names the issue in one byte. */
  public static final int MAX_ISSUE = 255;

  public static final int MAX_GENERATION = 1_000_000_000;

  private static final int HOLDER_COUNT = Principals.FEED + 1;
  private static final int HOLDER_BYTES = 2 * Short.BYTES + 1;

  public static final int MAX_ENCODED_BYTES =
      2 * Integer.BYTES
          + Short.BYTES
          + HOLDER_COUNT * HOLDER_BYTES
          + Limits.MAX_NAMED_OPERATORS * KeyChange.MAX_NAME_LENGTH;

  public static final KeyTable INITIAL =
      new KeyTable(0, 0, new short[HOLDER_COUNT], new TreeMap<>());

  private final int activeGeneration;
  private final int oldestGeneration;

  /** By principal: twice the newest issue, plus 1 if that is revoked. */
  private final short[] states;

  /** By principal, for each named operator that ever had a key. */
  private final SortedMap<Integer, String> names;

  private KeyTable(
      int activeGeneration,
      int oldestGeneration,
      short[] states,
      SortedMap<Integer, String> names) {
    this.activeGeneration = activeGeneration;
    this.oldestGeneration = oldestGeneration;
    this.states = states;
    this.names = names;
  }

  public int getActiveGeneration() {
    return activeGeneration;
  }

  /** Returns the oldest generation that is not retired. */
  public int getOldestGeneration() {
    return oldestGeneration;
  }

  /** Returns the newest issue of {@code principal}, which may be revoked. */
  public int getIssue(int principal) {
    return states[principal] / 2;
  }

  /** Returns whether {@code principal} has no valid key. */
  public boolean isRevoked(int principal) {
    return isRevoked(principal, getIssue(principal));
  }

  /** An issue after the newest one is valid, because only a node key can have derived it. */
  public boolean isRevoked(int principal, int issue) {
    return principal != Principals.NODES && 2 * issue < states[principal];
  }

  /** Returns the name of a named operator that has or had a key, and otherwise "". */
  public String getName(int principal) {
    return names.getOrDefault(principal, "");
  }

  /** Returns the principals that have or had a key with {@code name}. */
  public List<Integer> findOperators(String name) {
    return names.keySet().stream().filter(principal -> getName(principal).equals(name)).toList();
  }

  public boolean hasNamedOperators() {
    return !names.isEmpty();
  }

  public KeyTable withChange(KeyChange change) {
    int number = change.number();
    short[] newStates = new short[HOLDER_COUNT];
    SortedMap<Integer, String> newNames = new TreeMap<>();
    if (!change.name().isEmpty()) {
      newNames.put(change.principal(), change.name());
    }
    if (change.action().concernsHolder()) {
      int revokedBit = change.action() == KeyChange.Action.REVOKE ? 1 : 0;
      newStates[change.principal()] = (short) (2 * number + revokedBit);
      return merge(new KeyTable(0, 0, newStates, newNames));
    }
    int oldest = change.action() == KeyChange.Action.RETIRE ? number : 0;
    return merge(new KeyTable(number, oldest, newStates, newNames));
  }

  /** Returns the table with the changes of both, which is this instance if it has them all. */
  public KeyTable merge(KeyTable other) {
    short[] newStates = states.clone();
    for (int principal = 0; principal < HOLDER_COUNT; principal++) {
      newStates[principal] = (short) Math.max(states[principal], other.states[principal]);
    }
    SortedMap<Integer, String> newNames = new TreeMap<>(names);
    for (Map.Entry<Integer, String> entry : other.names.entrySet()) {
      int principal = entry.getKey();
      if (!names.containsKey(principal) || other.getIssue(principal) > getIssue(principal)) {
        newNames.put(principal, entry.getValue());
      }
    }
    KeyTable merged =
        new KeyTable(
            Math.max(activeGeneration, other.activeGeneration),
            Math.max(oldestGeneration, other.oldestGeneration),
            newStates,
            newNames);
    return merged.equals(this) ? this : merged;
  }

  /** Returns whether this table has every change of {@code other}. */
  public boolean includes(KeyTable other) {
    return merge(other).equals(this);
  }

  /**
   * Returns the table for an unrelated node key, with all holders at issue 0. The same ones are
   * revoked, except the shared operator key, without which no command could issue another.
   */
  public KeyTable forNewNodeKey() {
    short[] newStates = new short[HOLDER_COUNT];
    for (int principal = Principals.OPERATOR + 1; principal < HOLDER_COUNT; principal++) {
      newStates[principal] = (short) (states[principal] % 2);
    }
    return new KeyTable(0, 0, newStates, names);
  }

  public void writeTo(ByteBuffer output) {
    output.putInt(activeGeneration).putInt(oldestGeneration);
    for (int principal = 0; principal < HOLDER_COUNT; principal++) {
      if (states[principal] != 0
          || (Principals.isNamedOperator(principal) && names.containsKey(principal))) {
        byte[] name = getName(principal).getBytes(US_ASCII);
        output.putShort((short) principal).putShort(states[principal]);
        output.put((byte) name.length).put(name);
      }
    }
    output.putShort((short) Principals.NODES);
  }

  /** Throws {@link IndexOutOfBoundsException} or {@code BufferUnderflowException} for bad input. */
  public static KeyTable readFrom(ByteBuffer input) {
    int activeGeneration = Objects.checkIndex(input.getInt(), MAX_GENERATION + 1);
    int oldestGeneration = Objects.checkIndex(input.getInt(), activeGeneration + 1);
    short[] states = new short[HOLDER_COUNT];
    SortedMap<Integer, String> names = new TreeMap<>();
    for (int principal = input.getShort();
        principal != Principals.NODES;
        principal = input.getShort()) {
      states[principal] = (short) Objects.checkIndex(input.getShort(), 2 * (MAX_ISSUE + 1));
      int maxLength = Principals.isNamedOperator(principal) ? KeyChange.MAX_NAME_LENGTH : 0;
      byte[] name = new byte[Objects.checkIndex(input.get(), maxLength + 1)];
      input.get(name);
      if (name.length > 0) {
        names.put(principal, new String(name, US_ASCII));
      }
    }
    return new KeyTable(activeGeneration, oldestGeneration, states, names);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof KeyTable table
            && activeGeneration == table.activeGeneration
            && oldestGeneration == table.oldestGeneration
            && Arrays.equals(states, table.states)
            && names.equals(table.names));
  }

  @Override
  public int hashCode() {
    return Objects.hash(activeGeneration, oldestGeneration, Arrays.hashCode(states), names);
  }
}
