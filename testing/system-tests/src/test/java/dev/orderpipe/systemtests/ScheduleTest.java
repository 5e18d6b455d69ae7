package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A scheduled boundary that passes while the cluster is stopped. */
class ScheduleTest {
  private ClusterFixture fixture;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    fixture = new ClusterFixture(directory);
    fixture.initializeCluster("--accounts=1");
    LocalTime time = LocalTime.now(ZoneOffset.UTC).plusHours(12).truncatedTo(ChronoUnit.MINUTES);
    Files.writeString(
        fixture.openCluster().directory().getConfigFile(),
        "\n[end_of_day]\ntime = \"" + time + "\"\nzone = \"UTC\"\n",
        StandardOpenOption.APPEND);
    fixture.runCommand("up", "--no-restart").assertExitCode(0);
  }

  @AfterEach
  void stopProcesses() throws IOException {
    fixture.stopProcesses();
  }

  @Test
  void expiresTheOrdersOnceAndKeepsTheirDecisions() throws Exception {
    int firstDate = fixture.awaitDate().tradingDay();
    fixture.runCommand("submit", "deposit", "--account=1", "--amount=100").assertExitCode(0);
    assertThat(submitOrder("A", firstDate)).isEqualTo("ok");

    int secondDate = fixture.advanceDate().tradingDay();

    assertThat(readExposure()).isEqualTo("0.0000");
    assertThat(submitOrder("A", firstDate)).isEqualTo("ok");
    assertThat(submitOrder("B", firstDate)).isEqualTo("day_closed");
    assertThat(submitOrder("A", secondDate)).isEqualTo("ok");
    fixture.runCommand("end-of-day").assertExitCode(0);
    assertThat(readExposure()).isEqualTo("10.0000");
  }

  /** Returns the reason. */
  private String submitOrder(String id, int tradingDay) throws Exception {
    return fixture
        .readJson(
            "submit",
            "order",
            "--json",
            "--account=1",
            "--id=" + id,
            "--trading-day=" + tradingDay,
            "--symbol=IBM",
            "--side=buy",
            "--quantity=1",
            "--price=10")
        .get("reason")
        .asText();
  }

  private String readExposure() throws Exception {
    return fixture.readJson("account", "1", "--json").get("exposure").asText();
  }
}
