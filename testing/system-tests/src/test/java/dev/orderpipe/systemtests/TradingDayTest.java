package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.ClusterAccess;
import dev.orderpipe.client.GatewayClient;
import dev.orderpipe.client.GatewaySettings;
import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.Reason;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The {@code end-of-day} command on two partitions. */
class TradingDayTest {
  private ClusterFixture fixture;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    fixture = new ClusterFixture(directory);
    fixture.initializeCluster(/* partitionCount= */ 2, "--accounts=100");
    fixture.runCommand("up", "--no-restart", "--warm-up", "0").assertExitCode(0);
  }

  @AfterEach
  void stopProcesses() throws IOException {
    fixture.stopProcesses();
  }

  @Test
  void closesEachDayOnceAndAlignsThePartitions() throws Exception {
    closeDayInFirstPartition(1);
    fixture.runCommand("end-of-day").assertExitCode(0);
    assertThat(fixture.runCommand("end-of-day").assertExitCode(0).output())
        .contains("day 2 stays open");
    assertThat(listOpenDays()).containsExactly(2, 2);

    closeDayInFirstPartition(2);
    assertThat(fixture.runCommand("end-of-day").assertExitCode(1).errorOutput())
        .contains("partition 1 is on day 2", "--trading-day 2");
    fixture.runCommand("end-of-day", "--trading-day=4").assertExitCode(2);
    fixture.runCommand("end-of-day", "--trading-day=2").assertExitCode(0);
    assertThat(listOpenDays()).containsExactly(3, 3);
  }

  private void closeDayInFirstPartition(int day) throws IOException {
    try (GatewayClient client = connectOperator()) {
      Request request =
          new Request().setEndOfDay(1, "test", "test").setTradingDay(day).setPartition(0);
      assertThat(client.submit(request).join().getReason()).isEqualTo(Reason.OK);
    }
  }

  private List<Integer> listOpenDays() throws IOException {
    try (GatewayClient client = connectOperator()) {
      return List.of(client.getTradingDay(0), client.getTradingDay(1));
    }
  }

  private GatewayClient connectOperator() throws IOException {
    return GatewayClient.connect(
        ClusterAccess.readOperator(fixture.openCluster().directory().path()),
        GatewaySettings.DEFAULT);
  }
}
