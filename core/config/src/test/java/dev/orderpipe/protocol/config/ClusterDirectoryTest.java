package dev.orderpipe.protocol.config;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.protocol.partition.PartitionMap;
import dev.orderpipe.protocol.partition.Split;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterDirectoryTest {
  private static final ClusterConfig CONFIG =
      ClusterConfig.createDefault(-2, 500, 7, Placement.placeNodes(List.of("127.0.0.1"), 9100, 1));
  private static final String TEXT = ConfigFormatter.formatConfig(CONFIG);

  private ClusterDirectory directory;

  @BeforeEach
  void createDirectory(@TempDir Path path) {
    directory = new ClusterDirectory(path);
  }

  @Test
  void readsEveryValueThatWasWrittenWithoutANameLookup() throws IOException {
    List<Host> hosts =
        List.of(
            Host.ofIpAddress("a.invalid", "2001:db8::1", "rack 1"),
            Host.ofIpAddress("b.invalid", "2001:db8::2", null),
            Host.resolve("2001:db8::3", "rack 2"),
            Host.resolve("2001:db8::4", null));
    ClusterConfig config =
        new ClusterConfig(
            Long.MIN_VALUE,
            9,
            3,
            8952,
            /* compression= */ false,
            new ResourceLimits(1, 2, 3, 400, 5000, 60, 7),
            new TuningConfig(
                TuningConfig.ProfileName.SHARED, Duration.ofNanos(50_000), List.of("-Da=\"b\"")),
            new EndOfDaySchedule(LocalTime.of(17, 30), ZoneId.of("Asia/Tokyo")),
            Placement.placeNodesOn(hosts.subList(0, 3), 9100, 2),
            new ReplacementConfig(
                List.of(hosts.get(3).address()),
                Duration.ofSeconds(17),
                9500,
                5,
                FailureDomains.of(hosts)),
            /* testCluster= */ true,
            "JPY",
            /* site= */ -5,
            PartitionMap.createUnsplit(1).withSplit(new Split(0, 1, -7, 1200)));
    directory.writeConfig(config);
    assertThat(directory.readConfig()).isEqualTo(config);
  }

  @Test
  void neverOverwritesAConfiguration() throws IOException {
    directory.writeConfig(CONFIG);
    assertThatThrownBy(() -> directory.writeConfig(CONFIG))
        .isInstanceOf(FileAlreadyExistsException.class);
  }

  @Test
  void acceptsByteOrderMarkAndCrlf() throws IOException {
    Files.writeString(directory.getConfigFile(), "\uFEFF" + TEXT.replace("\n", "\r\n"));
    assertThat(directory.readConfig()).isEqualTo(CONFIG);
  }

  @Test
  void usesDefaultsForOmittedKeys() throws IOException {
    Files.writeString(
        directory.getConfigFile(), TEXT.replaceAll("(?m)^(datagram_bytes|\\w+_mib) = .*$", ""));
    assertThat(directory.readConfig()).isEqualTo(CONFIG);
  }

  @Test
  void reportsMissingFileAndWrongEncoding() throws IOException {
    assertThatThrownBy(directory::readConfig).hasMessageContaining("orderpipe init");
    Files.writeString(directory.getConfigFile(), TEXT, UTF_16);
    assertThatThrownBy(directory::readConfig).hasMessageContaining("not UTF-8");
  }

  @Test
  void rejectsTwoNodesOfAGroupInOneDomain() throws IOException {
    List<String> names = List.of("192.0.2.1", "192.0.2.2", "192.0.2.3");
    List<Host> rack = List.of(Host.resolve(names.get(0), "a"), Host.resolve(names.get(2), "a"));
    directory.writeConfig(
        ClusterConfig.createDefault(1, 1, 1, Placement.placeNodes(names, 9100, 1))
            .withReplacementConfig(CONFIG.replacement().withDomains(FailureDomains.of(rack))));

    assertThatThrownBy(directory::readConfig)
        .hasMessageContaining("sequencer-1 and sequencer-3 are both in domain a");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          accounts = 500     | accounts = = 500       | line 5, column 12
          accounts = 500     | acounts = 500          | line 5: unknown key "acounts"
          accounts = 500     | accounts = "500"       | line 5: accounts must be an integer
          gateways = 7       | gateways = 0           | line 6: gateways must be between 1 and 1000
          gateways = 7       | gateways = 4294967297  | line 6: gateways is out of range
          cluster_id = "f    | cluster_id = "x        | line 4: invalid cluster_id
          cluster_id =       | # cluster_id =         | cluster_id is missing
          ring_mib =         | ring_mib = 1 #         | line 27: ring_mib must be between
          [[partition]]      | [partition]            | must be written [[partition]]
          risk =             | # risk =               | partition 0: risk is missing
          , "127.0.0.1:9102" | ''                     | sequencer must list 3 addresses, but lists 2
          :9103              | ''                     | must have the form host:port
          :9103              | :70000                 | port must be between 1 and 65535
          :9103              | :9100                  | sequencer-1 and order-1 have the same address
          127.0.0.1:9100     | 0.0.0.0:9100           | not the address of one machine
          127.0.0.1:9100     | [fe80::1%1]:9100       | has a link-local IPv6 address
          127.0.0.1:9100     | 127.0.0.2:9100         | sequencer-2 and sequencer-3 are on the same host
          """)
  void namesTheCauseOfAnError(String original, String replacement, String expectedMessage)
      throws IOException {
    Files.writeString(directory.getConfigFile(), TEXT.replace(original, replacement));
    assertThatThrownBy(directory::readConfig)
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll("cluster.toml", expectedMessage);
  }
}
