package dev.orderpipe.protocol.auth;

import dev.orderpipe.io.system.disk.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The files in the {@code keys} directory of a cluster directory. */
public final class KeyFiles {
  private static final Pattern CLIENT_FILE =
      Pattern.compile("(gateway-([1-9][0-9]{0,3})|operator(-.+)?|feed)\\.key");

  private final Path clusterDirectory;
  private final Path directory;

  public KeyFiles(Path clusterDirectory) {
    this.clusterDirectory = clusterDirectory;
    directory = clusterDirectory.resolve("keys");
  }

  /**
   * Generates the keys of the nodes, the feed, the operators and gateways 1 to {@code
   * gatewayCount}, readable only by their owner. Fails if the directory exists.
   */
  public void generateKeys(int gatewayCount) throws IOException {
    writeKeys(
        KeyBundle.createInitial(Principals.NODES, Key.generate(new SecureRandom())), gatewayCount);
  }

  /** Like {@link #generateKeys}, with the valid keys that derive from {@code nodeKeys}. */
  public void writeKeys(KeyBundle nodeKeys, int gatewayCount) throws IOException {
    Files.createDirectory(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    getFile(Principals.NODES).writeKeys(nodeKeys);
    addMissingKey(nodeKeys, Principals.OPERATOR);
    addMissingKey(nodeKeys, Principals.FEED);
    addGatewayKeys(gatewayCount);
    Directories.syncPath(clusterDirectory);
  }

  /** Copies what {@code source} has in {@code operator.key}, if the shared key is revoked here. */
  public void addMissingOperatorKey(KeyFiles source) throws IOException {
    KeyFile file = getFile(Principals.OPERATOR);
    KeyFile sourceFile = source.getFile(Principals.OPERATOR);
    if (file.isMissing() && !sourceFile.isMissing()) {
      file.writeKeys(sourceFile.readKeys());
      Directories.syncPath(directory);
    }
  }

  /** Derives the missing keys of gateways 1 to {@code gatewayCount} from the node key. */
  public void addGatewayKeys(int gatewayCount) throws IOException {
    if (!Files.exists(getNodeKeyFile())) {
      return; // A client's machine gets its key by copying.
    }
    KeyBundle nodeKeys = getFile(Principals.NODES).readKeys();
    for (int gatewayId = 1; gatewayId <= gatewayCount; gatewayId++) {
      addMissingKey(nodeKeys, gatewayId);
    }
    Directories.syncPath(directory);
  }

  /** Adds the feed's key to the keys that an earlier release generated, if they are writable. */
  public void addMissingFeedKey() throws IOException {
    if (Files.exists(getNodeKeyFile()) && Files.isWritable(directory)) {
      addMissingKey(getFile(Principals.NODES).readKeys(), Principals.FEED);
    }
  }

  /** Writes the newest issue of {@code principal} in {@code nodeKeys}, and returns the file. */
  public Path writeIssuedKey(KeyBundle nodeKeys, int principal) throws IOException {
    KeyTable table = nodeKeys.table();
    Path path =
        Principals.isNamedOperator(principal)
            ? getOperatorKeyFile(table.getName(principal))
            : getFile(principal).path();
    new KeyFile(path, principal)
        .writeKeys(nodeKeys.deriveBundle(principal, table.getIssue(principal)));
    Directories.syncPath(directory);
    return path;
  }

  /** Whenever this keyring is stored, so are the keys of the clients in the same directory. */
  public Keyring readNodeKey() throws IOException {
    KeyFile file = getFile(Principals.NODES);
    return Keyring.read(
        new KeyStore() {
          @Override
          public KeyBundle readKeys() throws IOException {
            return file.readKeys();
          }

          @Override
          public KeyBundle updateKeys(UnaryOperator<KeyBundle> change) throws IOException {
            // Whoever finds the new node keys in their file can then rely on the other files.
            updateClientFiles(change.apply(file.readKeys()));
            return file.updateKeys(change);
          }
        });
  }

  /** Brings each client's file that is not revoked to the active generation of {@code nodeKeys}. */
  public void updateClientFiles(KeyBundle nodeKeys) throws IOException {
    int generation = nodeKeys.getSendingGeneration();
    for (KeyFile file : generation == 0 ? List.<KeyFile>of() : listClientFiles()) {
      KeyBundle keys;
      try {
        keys = file.readKeys();
      } catch (IOException _) {
        continue; // Its holder reports that, and the other files must still follow.
      }
      if (keys.getNewestGeneration() < generation
          && !nodeKeys.table().isRevoked(keys.principal(), keys.issue())) {
        KeyBundle successor = nodeKeys.deriveBundle(keys.principal(), keys.issue());
        file.updateKeys(stored -> stored.merge(successor).toStoredBundle());
      }
    }
  }

  /** Reads the key of a gateway, or for {@link Principals#OPERATOR} that of the current user. */
  public Keyring readClientKey(int principal) throws IOException {
    return principal == Principals.OPERATOR
        ? readOperatorKey(System.getProperty("user.name", ""))
        : Keyring.read(getFile(principal));
  }

  /** Reads {@code operator-NAME.key} if that exists, and otherwise {@code operator.key}. */
  public Keyring readOperatorKey(String name) throws IOException {
    return Keyring.read(new KeyFile(selectOperatorFile(name), Principals.OPERATOR));
  }

  /** Reads the key of the feed, or else an operator's, which can read the feed too. */
  public Keyring readFeedKey() throws IOException {
    KeyFile file = getFile(Principals.FEED);
    return file.isMissing() && Files.exists(getClientKeyFile(Principals.OPERATOR))
        ? readClientKey(Principals.OPERATOR)
        : Keyring.read(file);
  }

  public Path getFeedKeyFile() {
    return getFile(Principals.FEED).path();
  }

  public Path getNodeKeyFile() {
    return getFile(Principals.NODES).path();
  }

  /** Returns the file that {@link #readClientKey} reads. */
  public Path getClientKeyFile(int principal) {
    return principal == Principals.OPERATOR
        ? selectOperatorFile(System.getProperty("user.name", ""))
        : getFile(principal).path();
  }

  private Path selectOperatorFile(String name) {
    return KeyChange.isValidName(name) && Files.exists(getOperatorKeyFile(name))
        ? getOperatorKeyFile(name)
        : getFile(Principals.OPERATOR).path();
  }

  private Path getOperatorKeyFile(String name) {
    return directory.resolve("operator-" + name + ".key");
  }

  private KeyFile getFile(int principal) {
    String name =
        switch (principal) {
          case Principals.NODES -> "node.key";
          case Principals.OPERATOR -> "operator.key";
          case Principals.FEED -> "feed.key";
          default -> "gateway-" + principal + ".key";
        };
    return new KeyFile(directory.resolve(name), principal);
  }

  private List<KeyFile> listClientFiles() throws IOException {
    List<KeyFile> files = new ArrayList<>();
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path path : paths.sorted().toList()) {
        Matcher name = CLIENT_FILE.matcher(String.valueOf(path.getFileName()));
        if (name.matches()) {
          int principal = name.group(1).equals("feed") ? Principals.FEED : Principals.OPERATOR;
          files.add(
              new KeyFile(
                  path, name.group(2) == null ? principal : Integer.parseInt(name.group(2))));
        }
      }
    }
    return files;
  }

  private void addMissingKey(KeyBundle nodeKeys, int principal) throws IOException {
    KeyFile file = getFile(principal);
    if (file.isMissing() && !nodeKeys.table().isRevoked(principal)) {
      file.writeKeys(nodeKeys.deriveBundle(principal, nodeKeys.table().getIssue(principal)));
    }
  }
}
