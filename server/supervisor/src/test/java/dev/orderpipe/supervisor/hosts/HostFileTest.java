package dev.orderpipe.supervisor.hosts;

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
        """
        Host list for 2027,,
        ,,
        Spare,Domain,Host
        no,rack-a,192.0.2.1
        ,,192.0.2.2
        yes,rack-b,192.0.2.3
        spare,,192.0.2.4
        """,
        """
        Our fleet
        host domain
        192.0.2.1 rack-a
        192.0.2.2
        192.0.2.3\t\track-b\tspare
        192.0.2.4 spare
        """,
        """
        host,domain,spare
        192.0.2.1,rack-a,FALSE
        192.0.2.2,,FALSE
        192.0.2.3,rack-b,TRUE
        192.0.2.4,,TRUE
        """,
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
          host,domain,owner       | unknown column
          0.0.0.0                 | not the address of one machine
          """)
  void namesTheLineOfAnError(String line, String expectedMessage) {
    assertThatThrownBy(() -> readHosts("# fleet\n" + line))
        .hasMessageContainingAll("hosts.txt, line 2", expectedMessage);
  }

  @Test
  void doesNotTakeAHostForATitle() {
    assertThatThrownBy(() -> readHosts("192.0.2.1\nhost\n192.0.2.2"))
        .hasMessageContainingAll("line 1", "precedes the header row");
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
