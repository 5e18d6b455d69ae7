package dev.orderpipe.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.protocol.config.Host;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HostFileTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "192.0.2.1 rack-a\n192.0.2.2\n192.0.2.3 rack-b spare\n192.0.2.4 spare",
        "# fleet\n 192.0.2.1\tRack-A # new\n\n192.0.2.2\n192.0.2.3  SPARE  rack-b\n192.0.2.4 spare",
        """
        \uFEFFHost;Domain;Spare\r
        "192.0.2.1";rack-a;\r
        192.0.2.2;;\r
        ;;\r
        192.0.2.3; rack-b; spare\r
        192.0.2.4;;spare\r
        """
      })
  void readsTypedAndSpreadsheetFilesAlike(String text) throws IOException {
    HostFile hosts = readHosts(text);

    assertThat(hosts.nodeHosts())
        .containsExactly(Host.resolve("192.0.2.1", "rack-a"), Host.resolve("192.0.2.2", null));
    assertThat(hosts.spareHosts())
        .containsExactly(Host.resolve("192.0.2.3", "rack-b"), Host.resolve("192.0.2.4", null));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          192.0.2.2 rack 7        | expected HOST [DOMAIN] [spare]
          192.0.2.2, rack-a spare | one kind of delimiter
          192.0.2.2 domain=a      | must consist of letters
          0.0.0.0                 | not the address of one machine
          """)
  void namesTheLineOfAnError(String line, String expectedMessage) {
    assertThatThrownBy(() -> readHosts("192.0.2.1\n" + line))
        .hasMessageContainingAll("hosts.txt, line 2", expectedMessage);
  }

  @Test
  void treatsComposedAndDecomposedLettersAlike() throws IOException {
    assertThat(readHosts("192.0.2.1 Z\u00fcrich\n192.0.2.2 Zu\u0308rich").nodeHosts())
        .map(Host::domain)
        .containsExactly("z\u00fcrich", "z\u00fcrich");
  }

  private HostFile readHosts(String text) throws IOException {
    return HostFile.readHosts(Files.writeString(directory.resolve("hosts.txt"), text));
  }
}
