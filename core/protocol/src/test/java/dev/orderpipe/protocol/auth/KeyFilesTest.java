package dev.orderpipe.protocol.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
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

  @Test
  void storesNewKeysForEveryClientThatIsNotRevoked() throws IOException {
    Keyring node = keyFiles.readNodeKey();
    Keyring slowNode = keyFiles.readNodeKey();
    Key oldKey = getKey(keyFiles.readClientKey(2));
    node.addKey(1, Key.generate(new SplittableRandom(1)));
    slowNode.addKey(1, getKey(node));
    node.mergeTable(
        KeyTable.INITIAL
            .withChange(new KeyChange(KeyChange.Action.REVOKE, 2, 0, ""))
            .withChange(KeyChange.forGeneration(KeyChange.Action.RETIRE, 1)));

    node.synchronizeStore();
    slowNode.synchronizeStore();

    KeyBundle stored = keyFiles.readNodeKey().getKeys();
    assertThat(stored.keys()).containsOnlyKeys(1);
    assertThat(stored.table().isRevoked(2)).isTrue();
    for (Keyring client :
        List.of(keyFiles.readClientKey(0), keyFiles.readClientKey(1), keyFiles.readFeedKey())) {
      assertThat(stored.derives(client.getKeys())).isTrue();
    }
    assertThat(getKey(keyFiles.readFeedKey()))
        .isNotEqualTo(getKey(keyFiles.readClientKey(0)).deriveFeedKey());
    assertThat(getKey(keyFiles.readClientKey(2))).isEqualTo(oldKey);
  }

  @Test
  void aRevokedProcessDoesNotAdoptTheNextIssueFromItsFile() throws IOException {
    Keyring revoked = keyFiles.readClientKey(1);
    Key oldKey = getKey(revoked);
    KeyTable table = KeyTable.INITIAL.withChange(new KeyChange(KeyChange.Action.ISSUE, 1, 1, ""));
    keyFiles.writeIssuedKey(keyFiles.readNodeKey().getKeys().withTable(table), 1);

    revoked.synchronizeStore();

    assertThat(getKey(revoked)).isEqualTo(oldKey).isNotEqualTo(getKey(keyFiles.readClientKey(1)));
  }

  @Test
  void rejectsATruncatedOrMisplacedFileWithoutQuotingIt() throws IOException {
    String hex = getKey(keyFiles.readClientKey(1)).toHex();
    for (String text :
        List.of(
            "principal 1\nkey 1 " + hex,
            "principal 1\nkey " + hex + "\nend",
            "principal 2\nkey 1 " + hex + "\nend",
            "principal 1\nend")) {
      Files.writeString(keyFiles.getClientKeyFile(1), text);
      assertThatThrownBy(() -> keyFiles.readClientKey(1))
          .hasMessageContaining("gateway-1.key is malformed")
          .hasMessageNotContaining(hex);
    }
  }

  private static Key getKey(Keyring keyring) {
    return keyring.getKeys().keys().lastEntry().getValue();
  }
}
