package dev.orderpipe.protocol.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.orderpipe.io.system.disk.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;

/** The files in the {@code keys} directory of a cluster directory. */
public final class KeyFiles {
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
    writeKeys(Key.generate(new SecureRandom()), gatewayCount);
  }

  /** Like {@link #generateKeys}, with the keys that derive from {@code nodeKey}. */
  public void writeKeys(Key nodeKey, int gatewayCount) throws IOException {
    Files.createDirectory(directory, toAttribute("rwx------"));
    writeKey(getNodeKeyFile(), nodeKey);
    for (int principal = Principals.OPERATOR; principal <= gatewayCount; principal++) {
      writeKey(getClientKeyFile(principal), nodeKey.deriveClientKey(principal));
    }
    writeKey(getFeedKeyFile(), readFeedKey());
    Directories.syncPath(directory);
    Directories.syncPath(clusterDirectory);
  }

  /** Derives the missing keys of gateways 1 to {@code gatewayCount} from the node key. */
  public void addGatewayKeys(int gatewayCount) throws IOException {
    if (!Files.exists(getNodeKeyFile())) {
      return; // A client's machine gets its key by copying.
    }
    Key nodeKey = readNodeKey();
    for (int gatewayId = 1; gatewayId <= gatewayCount; gatewayId++) {
      if (isKeyMissing(getClientKeyFile(gatewayId))) {
        writeKey(getClientKeyFile(gatewayId), nodeKey.deriveClientKey(gatewayId));
      }
    }
    Directories.syncPath(directory);
  }

  public Key readNodeKey() throws IOException {
    return readKey(getNodeKeyFile());
  }

  /** Reads the key of a gateway, or of {@link Principals#OPERATOR}. */
  public Key readClientKey(int principal) throws IOException {
    return readKey(getClientKeyFile(principal));
  }

  /** Reads the key of the feed, or else derives it from the operator key. */
  public Key readFeedKey() throws IOException {
    return !isKeyMissing(getFeedKeyFile()) || !Files.exists(getClientKeyFile(Principals.OPERATOR))
        ? readKey(getFeedKeyFile())
        : readClientKey(Principals.OPERATOR).deriveFeedKey();
  }

  /** Adds the feed's key to the keys that an earlier release generated, if they are writable. */
  public void addMissingFeedKey() throws IOException {
    if (isKeyMissing(getFeedKeyFile())
        && Files.exists(getClientKeyFile(Principals.OPERATOR))
        && Files.isWritable(directory)) {
      writeKey(getFeedKeyFile(), readFeedKey());
    }
  }

  public Path getFeedKeyFile() {
    return directory.resolve("feed.key");
  }

  public Path getNodeKeyFile() {
    return directory.resolve("node.key");
  }

  public Path getClientKeyFile(int principal) {
    return directory.resolve(
        principal == Principals.OPERATOR ? "operator.key" : "gateway-" + principal + ".key");
  }

  private static Key readKey(Path file) throws IOException {
    try {
      return Key.parseHex(Files.readString(file, ISO_8859_1).strip());
    } catch (NoSuchFileException e) {
      throw new IOException("key file " + file + " does not exist", e);
    } catch (IllegalArgumentException e) {
      throw new IOException("key file " + file + " is malformed: " + e.getMessage(), e);
    }
  }

  private static void writeKey(Path file, Key key) throws IOException {
    Files.deleteIfExists(file);
    Files.createFile(file, toAttribute("rw-------"));
    Files.writeString(file, key.toHex() + "\n", WRITE, SYNC);
  }

  /** An interrupted {@link #writeKey} leaves an empty file. */
  private static boolean isKeyMissing(Path file) throws IOException {
    return !Files.exists(file) || Files.size(file) == 0;
  }

  private static FileAttribute<?> toAttribute(String permissions) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
  }
}
