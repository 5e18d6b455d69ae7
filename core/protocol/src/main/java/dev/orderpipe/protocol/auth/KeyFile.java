package dev.orderpipe.protocol.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.orderpipe.io.system.disk.Directories;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * One key file, in a format of docs/internals/formats.md.
 *
 * @param defaultPrincipal the holder of a file that has only a key, as a new cluster's files do
 */
record KeyFile(Path path, int defaultPrincipal) implements KeyStore {
  private static final String LOCK_NAME = ".lock";

  @Override
  public KeyBundle readKeys() throws IOException {
    try {
      return parseKeys(Files.readString(path, ISO_8859_1).strip());
    } catch (NoSuchFileException e) {
      throw new IOException("key file " + path + " does not exist", e);
    } catch (IllegalArgumentException e) {
      throw new IOException("key file " + path + " is malformed: " + e.getMessage(), e);
    }
  }

  @Override
  public KeyBundle updateKeys(UnaryOperator<KeyBundle> change) throws IOException {
    // A JVM can hold only one lock on a file.
    synchronized (KeyFile.class) {
      try (FileChannel lock = openLockFile()) {
        lock.lock();
        KeyBundle stored = readKeys();
        KeyBundle changed = change.apply(stored);
        if (!changed.hasSameContent(stored)) {
          writeKeys(changed);
        }
        return changed;
      }
    }
  }

  /** Creates or replaces the file atomically. The caller needs no lock if no process uses it. */
  void writeKeys(KeyBundle keys) throws IOException {
    boolean exists = Files.exists(path);
    Path target = exists ? path.toRealPath() : path;
    Path temporary = target.resolveSibling("." + target.getFileName() + ".partial");
    Files.deleteIfExists(temporary);
    createPrivateFile(temporary);
    Files.writeString(temporary, formatKeys(keys), WRITE, SYNC);
    Files.move(temporary, target, ATOMIC_MOVE);
    if (exists) {
      Directories.syncPath(target.resolveSibling("."));
    }
  }

  /** An interrupted write of an earlier release has left an empty file. */
  boolean isMissing() throws IOException {
    return !Files.exists(path) || Files.size(path) == 0;
  }

  private FileChannel openLockFile() throws IOException {
    Path file = path.resolveSibling(LOCK_NAME);
    try {
      createPrivateFile(file);
    } catch (FileAlreadyExistsException _) {
      // It is never deleted.
    }
    return FileChannel.open(file, WRITE);
  }

  /** A command that root runs must not lock the nodes' user out of the directory's files. */
  private static void createPrivateFile(Path file) throws IOException {
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    var owner = Files.getOwner(file.resolveSibling("."));
    if (Files.getOwner(file).getName().equals("root") && !owner.getName().equals("root")) {
      Files.setOwner(file, owner);
    }
  }

  private String formatKeys(KeyBundle keys) {
    Key firstKey = keys.keys().firstEntry().getValue();
    if (keys.hasSameContent(KeyBundle.createInitial(defaultPrincipal, firstKey))
        && !Principals.isNamedOperator(defaultPrincipal)) {
      return firstKey.toHex() + "\n";
    }
    StringBuilder text = new StringBuilder();
    text.append("principal ").append(keys.principal()).append("\nissue ").append(keys.issue());
    keys.keys()
        .forEach((generation, key) -> text.append("\nkey " + generation + " " + key.toHex()));
    if (!keys.table().equals(KeyTable.INITIAL)) {
      ByteBuffer table = ByteBuffer.allocate(KeyTable.MAX_ENCODED_BYTES);
      keys.table().writeTo(table);
      text.append("\ntable ").append(HexFormat.of().formatHex(table.array(), 0, table.position()));
    }
    return text.append("\nend\n").toString();
  }

  /** No message of an exception quotes the text, which is secret. */
  private KeyBundle parseKeys(String text) {
    if (!text.startsWith("principal ")) {
      return KeyBundle.createInitial(defaultPrincipal, Key.parseHex(text));
    }
    List<String> lines = text.lines().toList();
    if (!lines.getLast().equals("end")) {
      throw new IllegalArgumentException("its last line is not \"end\"");
    }
    int principal = defaultPrincipal;
    int issue = 0;
    NavigableMap<Integer, Key> keys = new TreeMap<>();
    KeyTable table = KeyTable.INITIAL;
    for (int index = 0; index < lines.size() - 1; index++) {
      String[] words = lines.get(index).split(" ", -1);
      try {
        switch (words[0]) {
          case "principal" -> principal = Integer.parseInt(words[1]);
          case "issue" -> issue = Integer.parseInt(words[1]);
          case "key" -> keys.put(Integer.parseUnsignedInt(words[1]), Key.parseHex(words[2]));
          case "table" ->
              table = KeyTable.readFrom(ByteBuffer.wrap(HexFormat.of().parseHex(words[1])));
          default -> throw new IllegalArgumentException();
        }
      } catch (IllegalArgumentException | IndexOutOfBoundsException | BufferUnderflowException _) {
        throw new IllegalArgumentException("line " + (index + 1) + " is invalid");
      }
    }
    if (principal != defaultPrincipal
        && !(Principals.isOperator(principal) && Principals.isOperator(defaultPrincipal))) {
      throw new IllegalArgumentException(
          "it holds the key of " + Principals.describePrincipal(principal));
    }
    return new KeyBundle(principal, issue, keys, table);
  }
}
