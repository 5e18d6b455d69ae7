package dev.orderpipe.protocol.auth;

import static java.util.Objects.requireNonNull;

import dev.orderpipe.protocol.Ranges;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The content of one key file. Immutable.
 *
 * @param issue 0 for the nodes
 * @param keys by generation; never empty
 * @param table what the nodes know to be valid; initial for any other principal
 */
public record KeyBundle(int principal, int issue, NavigableMap<Integer, Key> keys, KeyTable table) {
  public static final int NO_GENERATION = -1;

  public KeyBundle {
    Ranges.checkRange("principal", principal, Principals.NODES, Principals.FEED);
    Ranges.checkRange("issue", issue, 0, KeyTable.MAX_ISSUE);
    if (keys.isEmpty()) {
      throw new IllegalArgumentException("a key bundle needs a key");
    }
    // A node that lacks the successor keeps its newest key, with which it can report that.
    int oldest = Math.min(table.getOldestGeneration(), keys.lastKey());
    keys = Collections.unmodifiableNavigableMap(new TreeMap<>(keys.tailMap(oldest, true)));
  }

  public static KeyBundle createInitial(int principal, Key key) {
    return createSingle(principal, 0, 0, key);
  }

  public static KeyBundle createSingle(int principal, int issue, int generation, Key key) {
    return new KeyBundle(
        principal, issue, new TreeMap<>(Map.of(generation, key)), KeyTable.INITIAL);
  }

  public int getNewestGeneration() {
    return keys.lastKey();
  }

  /** Returns the newest generation that every node accepts. A client gets no other. */
  public int getSendingGeneration() {
    if (principal != Principals.NODES) {
      return keys.lastKey();
    }
    return Objects.requireNonNullElse(keys.floorKey(table.getActiveGeneration()), keys.firstKey());
  }

  /**
   * Returns the newest generation whose lowest byte is {@code keyId}, or {@link #NO_GENERATION}.
   */
  public int findGeneration(int keyId) {
    for (int generation : keys.descendingKeySet()) {
      if ((byte) generation == (byte) keyId) {
        return generation;
      }
    }
    return NO_GENERATION;
  }

  /** Returns a key of {@code holder}, or null unless this bundle has it or can derive it. */
  public @Nullable Key findKey(int holder, int generation, int holderIssue) {
    Key key = keys.get(generation);
    if (key == null || (holder == principal && holderIssue == issue)) {
      return key;
    } else if (principal != Principals.NODES || !Principals.hasDerivedKey(holder)) {
      return null;
    } else if (holder == Principals.FEED && generation == 0 && holderIssue == 0) {
      return key.deriveClientKey(Principals.OPERATOR)
          .deriveFeedKey(); // As in releases before 0.4.0.
    }
    String purpose = "client ".concat(Integer.toString(holder));
    return key.deriveKey(holderIssue == 0 ? purpose : purpose + " issue " + holderIssue);
  }

  /** Derives from the node keys the content of the file of {@code holder}. */
  public KeyBundle deriveBundle(int holder, int holderIssue) {
    int generation = getSendingGeneration();
    return createSingle(
        holder, holderIssue, generation, requireNonNull(findKey(holder, generation, holderIssue)));
  }

  /** Returns whether the newest key of {@code client} derives from these node keys. */
  public boolean derives(KeyBundle client) {
    Map.Entry<Integer, Key> newest = client.keys.lastEntry();
    return newest.getValue().equals(findKey(client.principal, newest.getKey(), client.issue));
  }

  public KeyBundle withKey(int generation, Key key) {
    return merge(createSingle(principal, issue, generation, key));
  }

  public KeyBundle withTable(KeyTable other) {
    return new KeyBundle(principal, issue, keys, table.merge(other));
  }

  /** Adds what {@code other} has beyond this bundle, unless it is for another holder or issue. */
  public KeyBundle merge(KeyBundle other) {
    if (other.principal != principal || other.issue != issue) {
      return this;
    }
    NavigableMap<Integer, Key> union = new TreeMap<>(other.keys);
    union.putAll(keys);
    return new KeyBundle(principal, issue, union, table.merge(other.table));
  }

  /** Returns what a file holds: all node keys, because others may still send with them, or one. */
  KeyBundle toStoredBundle() {
    int newest = getNewestGeneration();
    return principal == Principals.NODES
        ? this
        : createSingle(principal, issue, newest, keys.lastEntry().getValue());
  }

  /** Compares by hand, because linking a record's generated method takes milliseconds. */
  boolean hasSameContent(KeyBundle other) {
    return principal == other.principal
        && issue == other.issue
        && keys.equals(other.keys)
        && table.equals(other.table);
  }
}
