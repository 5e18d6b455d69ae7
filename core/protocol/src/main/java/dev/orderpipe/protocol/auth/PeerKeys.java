package dev.orderpipe.protocol.auth;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the keys of one polling thread's datagrams. A node answers a client with the key that the
 * client used last, so each client can change its generation at its own time.
 */
public final class PeerKeys {
  private static final int KEY_ID_COUNT = 1 << Byte.SIZE;

  private final List<Keyring> keyrings;
  private final boolean isNode;

  /** By principal, at a node. */
  private final int[] clientGenerations;

  private final int[] clientIssues;

  // As of the last refreshKeys.
  private final int[] generationsByKeyId = new int[KEY_ID_COUNT];
  private final KeyBundle[] bundles;
  private int oldestGeneration;
  private int sendingGeneration;

  /** {@code keyrings} is the nodes' one, or those of clients with consecutive principals. */
  public PeerKeys(List<Keyring> keyrings) {
    this.keyrings = List.copyOf(keyrings);
    isNode = getFirstPrincipal() == Principals.NODES;
    clientGenerations = new int[isNode ? Principals.CLIENT_COUNT : 0];
    clientIssues = new int[clientGenerations.length];
    bundles = new KeyBundle[keyrings.size()];
    readKeyrings();
  }

  public List<Keyring> getKeyrings() {
    return keyrings;
  }

  public boolean isNode() {
    return isNode;
  }

  public int getFirstPrincipal() {
    return keyrings.getFirst().getPrincipal();
  }

  public KeyTable getTable() {
    return bundles[0].table();
  }

  /** Adopts the changes of the keyrings, and returns whether there were any. */
  @SuppressWarnings("ReferenceEquality") // A keyring keeps its instance until a change.
  public boolean refreshKeys() {
    for (int index = 0; index < bundles.length; index++) {
      if (bundles[index] != keyrings.get(index).getKeys()) {
        readKeyrings();
        return true;
      }
    }
    return false;
  }

  /** Returns the generation that a datagram names, or {@link KeyBundle#NO_GENERATION}. */
  public int findGeneration(int keyId) {
    return generationsByKeyId[keyId & (KEY_ID_COUNT - 1)];
  }

  /** Returns the generation for a datagram between the nodes and {@code principal}. */
  public int selectGeneration(int principal) {
    if (!isNode || principal == Principals.NODES) {
      return sendingGeneration;
    }
    int generation = clientGenerations[principal];
    return findGeneration(generation) == generation ? generation : oldestGeneration;
  }

  /** Returns the issue for a datagram between the nodes and {@code principal}. */
  public int selectIssue(int principal) {
    return isNode && principal != Principals.NODES
        ? Math.max(clientIssues[principal], getTable().getIssue(principal))
        : bundles[0].issue();
  }

  /** A client's later issue shows that the earlier ones are revoked, also before the table does. */
  public boolean isRevoked(int principal, int issue) {
    return isNode
        && principal != Principals.NODES
        && (issue < clientIssues[principal] || getTable().isRevoked(principal, issue));
  }

  /** Records the key of an authentic datagram from a client. */
  public void recordClientKey(int principal, int generation, int issue) {
    clientGenerations[principal] = generation;
    clientIssues[principal] = Math.max(clientIssues[principal], issue);
  }

  /** Returns null unless this process has that key, or can derive it. */
  public @Nullable Key findKey(int principal, int generation, int issue) {
    int index = isNode ? 0 : principal - getFirstPrincipal();
    return index >= 0 && index < bundles.length
        ? bundles[index].findKey(principal, generation, issue)
        : null;
  }

  /** Gateways that share datagrams send with the newest generation that all of them have. */
  private void readKeyrings() {
    Arrays.setAll(bundles, index -> keyrings.get(index).getKeys());
    Arrays.fill(generationsByKeyId, KeyBundle.NO_GENERATION);
    oldestGeneration = bundles[0].keys().firstKey();
    sendingGeneration = bundles[0].getSendingGeneration();
    for (KeyBundle bundle : bundles) {
      sendingGeneration = Math.min(sendingGeneration, bundle.getSendingGeneration());
      for (int generation : bundle.keys().keySet()) {
        generationsByKeyId[generation & (KEY_ID_COUNT - 1)] = generation;
      }
    }
  }
}
