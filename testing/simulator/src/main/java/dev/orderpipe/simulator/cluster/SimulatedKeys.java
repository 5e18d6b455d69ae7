package dev.orderpipe.simulator.cluster;

import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.KeyBundle;
import dev.orderpipe.protocol.auth.KeySource;
import dev.orderpipe.protocol.auth.KeyStore;
import dev.orderpipe.protocol.auth.Keyring;
import dev.orderpipe.protocol.auth.Principals;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** The key file of each machine and each client. Each process reads its file when it starts. */
public final class SimulatedKeys {
  /** A file whose updates are atomic and durable, as those of a real one are. */
  public static final class SimulatedKeyFile implements KeyStore, KeySource {
    private KeyBundle content;

    public SimulatedKeyFile(KeyBundle content) {
      this.content = content;
    }

    @Override
    public KeyBundle readKeys() {
      return content;
    }

    @Override
    public KeyBundle updateKeys(UnaryOperator<KeyBundle> change) {
      content = change.apply(content);
      return content;
    }

    @Override
    public Keyring openKeyring(int principal) {
      try {
        return Keyring.read(this);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private final Map<InetAddress, SimulatedKeyFile> filesByHost = new LinkedHashMap<>();
  private final Map<Integer, SimulatedKeyFile> filesByPrincipal = new TreeMap<>();
  private final KeyBundle initialKeys;

  SimulatedKeys(Key nodeKey) {
    initialKeys = KeyBundle.createInitial(Principals.NODES, nodeKey);
  }

  /** Returns the content of {@code node.key} before any change. */
  public KeyBundle getInitialKeys() {
    return initialKeys;
  }

  public SimulatedKeyFile getNodeKey(InetAddress host) {
    return filesByHost.computeIfAbsent(host, _ -> new SimulatedKeyFile(initialKeys));
  }

  public SimulatedKeyFile getClientKey(int principal) {
    return filesByPrincipal.computeIfAbsent(
        principal,
        _ -> new SimulatedKeyFile(initialKeys.deriveBundle(principal, /* holderIssue= */ 0)));
  }

  public Collection<SimulatedKeyFile> getNodeKeys() {
    return filesByHost.values();
  }
}
