package dev.orderpipe.protocol.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyFilesTest {
  private KeyFiles keyFiles;

  @BeforeEach
  void generateKeys(@TempDir Path directory) throws IOException {
    keyFiles = new KeyFiles(directory);
    keyFiles.generateKeys(2);
  }

  @Test
  void derivesDistinctClientKeysFromNodeKey() throws IOException {
    Key nodeKey = getKey(keyFiles.readNodeKey());
    List<Key> keys = new ArrayList<>(List.of(nodeKey));
    for (int principal = 0; principal <= 2; principal++) {
      keys.add(getKey(keyFiles.readClientKey(principal)));
      assertThat(keys.getLast()).isEqualTo(nodeKey.deriveClientKey(principal));
    }
    assertThat(keys).doesNotHaveDuplicates();
    assertThat(nodeKey.toString()).doesNotContain(nodeKey.toHex());
  }

  @Test
  void restrictsFilesToTheirOwner() throws IOException {
    for (Path file : List.of(keyFiles.getNodeKeyFile(), keyFiles.getClientKeyFile(1))) {
      assertThat(Files.getPosixFilePermissions(file))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void completesKeysThatAKilledCommandLeftEmpty() throws IOException {
    Files.createFile(keyFiles.getClientKeyFile(3));
    Files.writeString(keyFiles.getFeedKeyFile(), "");

    keyFiles.addGatewayKeys(3);
    keyFiles.addMissingFeedKey();

    assertThat(keyFiles.getFeedKeyFile()).isNotEmptyFile();
    assertThat(getKey(keyFiles.readClientKey(3)))
        .isEqualTo(getKey(keyFiles.readNodeKey()).deriveClientKey(3));
  }

  @Test
  void neverOverwritesKeys() throws IOException {
    Key expected = getKey(keyFiles.readNodeKey());
    assertThatThrownBy(() -> keyFiles.generateKeys(2)).isInstanceOf(IOException.class);
    assertThat(getKey(keyFiles.readNodeKey())).isEqualTo(expected);
  }

  @Test
  void namesMissingOrMalformedFile() throws IOException {
    Files.writeString(keyFiles.getNodeKeyFile(), "0123");
    assertThatThrownBy(keyFiles::readNodeKey).hasMessageContaining("node.key is malformed");
    assertThatThrownBy(() -> keyFiles.readClientKey(3))
        .hasMessageContaining("gateway-3.key does not exist");
  }

  private static Key getKey(Keyring keyring) {
    return keyring.getKeys().keys().lastEntry().getValue();
  }
}
