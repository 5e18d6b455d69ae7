package dev.orderpipe.io.system.disk;

import dev.orderpipe.io.system.linux.Linux;
import dev.orderpipe.io.system.linux.NativeFunction;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** Keeps other users of the machine away from the files that this process writes. */
public final class PrivateFiles {
  private static final int CREATION_MASK = 0b000_111_111;
  private static final Set<PosixFilePermission> OWNER_ONLY =
      Set.copyOf(PosixFilePermissions.fromString("rwx------"));
  private static final Set<PosixFilePermission> OTHERS =
      Set.copyOf(PosixFilePermissions.fromString("------rwx"));

  private PrivateFiles() {}

  /** Makes every file and directory private that this process or one of its children creates. */
  public static void restrictCreationMask() {
    // The launcher sets the mask too, which spares short commands the linking of the C library.
    if (!hasPrivateMask() && Linux.isAvailable()) {
      new NativeFunction("umask").call(CREATION_MASK, 0);
    }
  }

  /**
   * Makes {@code path} and its contents private, if it exists and is open to all users. Access that
   * was granted only to a group remains. Symbolic links are not followed.
   */
  public static void revokePublicAccess(Path path) throws IOException {
    if (!Files.isSymbolicLink(path) && isPublic(path)) {
      restrictTree(path);
    }
  }

  /** Closes {@code directory} to all users but its owner and group, and changes nothing in it. */
  public static void revokePublicTraversal(Path directory) throws IOException {
    Set<PosixFilePermission> permissions = new HashSet<>(Files.getPosixFilePermissions(directory));
    if (permissions.removeAll(OTHERS)) {
      Files.setPosixFilePermissions(directory, permissions);
    }
  }

  /**
   * Creates a private directory in a shared parent, such as {@code /dev/shm}, unless it exists.
   *
   * @throws IOException if another user could have written to the existing one
   */
  public static void createInSharedDirectory(Path directory) throws IOException {
    try {
      Files.createDirectory(directory, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
    } catch (FileAlreadyExistsException _) {
      checkPrivateDirectory(directory);
    }
  }

  /** Fails unless {@code directory} is this user's, private, and holds only regular files. */
  private static void checkPrivateDirectory(Path directory) throws IOException {
    PosixFileAttributes attributes = readAttributes(directory);
    if (!attributes.isDirectory()) {
      throw createTrustError(directory, "is a symbolic link or a file");
    } else if (!attributes.owner().equals(findCurrentUser(directory.resolveSibling(".")))) {
      throw createTrustError(directory, "belongs to user " + attributes.owner());
    } else if (!OWNER_ONLY.containsAll(attributes.permissions())) {
      throw createTrustError(directory, "is accessible to other users");
    }
    for (Path file : listEntries(directory)) {
      if (!readAttributes(file).isRegularFile()) {
        throw createTrustError(file, "is not a regular file");
      }
    }
  }

  private static IOException createTrustError(Path path, String cause) {
    return new IOException(path + " " + cause + ", so it cannot be trusted; delete it");
  }

  /** The user ID of a container may have no name, so this asks for the owner of a new file. */
  private static UserPrincipal findCurrentUser(Path writableDirectory) throws IOException {
    Path file = Files.createTempFile(writableDirectory, ".orderpipe-", "");
    try {
      return Files.getOwner(file);
    } finally {
      Files.delete(file);
    }
  }

  /** Changes {@code path} last, so that an interrupted call is repeated at the next start. */
  private static void restrictTree(Path path) throws IOException {
    try {
      PosixFileAttributes attributes = readAttributes(path);
      if (attributes.isDirectory()) {
        for (Path child : listEntries(path)) {
          restrictTree(child);
        }
      }
      if (!attributes.isSymbolicLink()) {
        Set<PosixFilePermission> permissions = new HashSet<>(attributes.permissions());
        permissions.retainAll(OWNER_ONLY);
        Files.setPosixFilePermissions(path, permissions);
      }
    } catch (NoSuchFileException _) {
      // A running node has deleted it.
    } catch (FileSystemException e) {
      LoggerFactory.getLogger(PrivateFiles.class)
          .warn("Cannot make {} private: {}", path, e.toString());
    }
  }

  private static boolean isPublic(Path path) throws IOException {
    try {
      return !Collections.disjoint(readAttributes(path).permissions(), OTHERS);
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private static List<Path> listEntries(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.toList();
    }
  }

  private static PosixFileAttributes readAttributes(Path path) throws IOException {
    return Files.readAttributes(path, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
  }

  private static boolean hasPrivateMask() {
    try {
      return Files.readString(Path.of("/proc/self/status")).contains("Umask:\t0077");
    } catch (IOException _) {
      return false;
    }
  }
}
