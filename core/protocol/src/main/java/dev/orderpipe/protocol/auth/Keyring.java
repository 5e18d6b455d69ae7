package dev.orderpipe.protocol.auth;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The current keys of one principal in one process, and the store that keeps them across restarts.
 * Thread-safe.
 */
public final class Keyring implements KeySource {
  private final @Nullable KeyStore store;

  private volatile KeyBundle keys;

  /** What the store held at the last access. */
  private volatile KeyBundle storedKeys;

  private volatile int outdatedPrincipal = Principals.NODES;
  private volatile long outdatedUseNs;
  private long nextFetchNs = Long.MIN_VALUE;

  /** Returns a keyring in memory. */
  public Keyring(KeyBundle keys) {
    this(keys, null);
  }

  private Keyring(KeyBundle keys, @Nullable KeyStore store) {
    this.store = store;
    this.keys = keys;
    storedKeys = keys;
  }

  public static Keyring read(KeyStore store) throws IOException {
    return new Keyring(store.readKeys(), store);
  }

  @Override
  public Keyring openKeyring(int principal) {
    return this;
  }

  /** Returns the same instance until the content changes. */
  public KeyBundle getKeys() {
    return keys;
  }

  public int getPrincipal() {
    return keys.principal();
  }

  public synchronized void addKey(int generation, Key key) {
    setKeys(keys.withKey(generation, key));
  }

  public synchronized void mergeTable(KeyTable table) {
    setKeys(keys.withTable(table));
  }

  public boolean hasStore() {
    return store != null;
  }

  /** Returns whether a restart would lose nothing. */
  public boolean isStored() {
    KeyBundle stored = storedKeys;
    return store == null || stored.merge(keys).toStoredBundle().hasSameContent(stored);
  }

  /**
   * Adopts what another process or an operator has added to the store, and then stores the rest.
   * Blocking.
   */
  public void synchronizeStore() throws IOException {
    if (store != null) {
      adoptStoredKeys(store.readKeys());
      if (!isStored()) {
        adoptStoredKeys(store.updateKeys(stored -> stored.merge(keys).toStoredBundle()));
      }
    }
  }

  /** Records at a node that a client has used a generation before the active one. */
  public void recordOutdatedUse(int principal, long nowNs) {
    outdatedUseNs = nowNs;
    outdatedPrincipal = principal;
  }

  /** Returns the latest client with an outdated use after {@code sinceNs}, or {@code NODES}. */
  public int findOutdatedPrincipal(long sinceNs) {
    int principal = outdatedPrincipal;
    return outdatedUseNs > sinceNs ? principal : Principals.NODES;
  }

  private synchronized void adoptStoredKeys(KeyBundle stored) {
    storedKeys = stored;
    setKeys(keys.merge(stored));
  }

  private void setKeys(KeyBundle changed) {
    if (!changed.hasSameContent(keys)) {
      keys = changed;
    }
  }

  /** Returns true at most once per interval, however many transports share this keyring. */
  public synchronized boolean tryBeginFetch(long nowNs, long intervalNs) {
    if (nowNs < nextFetchNs) {
      return false;
    }
    nextFetchNs = nowNs + intervalNs;
    return true;
  }
}
