package dev.orderpipe.io.system.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrivateFilesTest {
  @TempDir private Path parent;

  @Test
  void acceptsOnlyItsOwnPrivateDirectory() throws IOException {
    Path directory = parent.resolve("proof");
    PrivateFiles.createInSharedDirectory(directory);
    PrivateFiles.createInSharedDirectory(directory);
    assertThat(getPermissions(directory)).isEqualTo("rwx------");

    assertRejected(Files.createSymbolicLink(parent.resolve("link"), directory), "symbolic link");
    Files.createSymbolicLink(directory.resolve("file"), parent.resolve("target"));
    assertRejected(directory, "not a regular file");
    assertRejected(setPermissions(directory, "rwxrwxrwx"), "accessible to other users");
  }

  @Test
  void rejectsTheDirectoryOfAnotherUser() throws IOException {
    Assumptions.assumeTrue(Files.getAttribute(parent, "unix:uid").equals(0), "chown needs root");
    Path directory = parent.resolve("proof");
    PrivateFiles.createInSharedDirectory(directory);

    assertRejected(Files.setAttribute(directory, "unix:uid", 12_345), "belongs to user 12345");
  }

  @Test
  void revokesPublicAccessWithoutFollowingLinks() throws IOException {
    Path outside = setPermissions(Files.createFile(parent.resolve("outside")), "rw-r--r--");
    Path directory = setPermissions(Files.createDirectory(parent.resolve("data")), "rwxr-xr-x");
    Path file = setPermissions(Files.createFile(directory.resolve("segment")), "rw-r--r--");
    Files.createSymbolicLink(directory.resolve("link"), outside);

    PrivateFiles.revokePublicAccess(directory);

    assertThat(getPermissions(directory)).isEqualTo("rwx------");
    assertThat(getPermissions(file)).isEqualTo("rw-------");
    assertThat(getPermissions(outside)).isEqualTo("rw-r--r--");
  }

  private static void assertRejected(Path directory, String expectedCause) {
    assertThatThrownBy(() -> PrivateFiles.createInSharedDirectory(directory))
        .hasMessageContaining(expectedCause);
  }

  private static Path setPermissions(Path path, String permissions) throws IOException {
    return Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(permissions));
  }

  private static String getPermissions(Path path) throws IOException {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
  }
}
