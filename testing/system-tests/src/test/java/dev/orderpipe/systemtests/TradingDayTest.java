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
  void expiresOrdersOnceAndCompletesAnInterruptedCall() throws Exception {
    try (GatewayClient client = connectOperator()) {
      Request request = new Request().setEndOfDay(1, "test", "test").setPartition(0);
      assertThat(client.submit(request).join().getReason()).isEqualTo(Reason.OK);
    }

    assertThat(fixture.runCommand("end-of-day").assertExitCode(0).output())
        .contains("Partition 1: The open orders have expired");
    assertThat(fixture.runCommand("end-of-day").assertExitCode(0).output())
        .contains("newer ones stay open");
    assertThat(listEndOfDayCounts()).containsExactly(1, 1);

    fixture.runCommand("end-of-day", "--force").assertExitCode(0);
    assertThat(listEndOfDayCounts()).containsExactly(2, 2);
  }

  private List<Integer> listEndOfDayCounts() throws IOException {
    try (GatewayClient client = connectOperator()) {
      return List.of(
          client.getCalendar(0).getEndOfDayCount(), client.getCalendar(1).getEndOfDayCount());
    }
  }

  private GatewayClient connectOperator() throws IOException {
    return GatewayClient.connect(
        ClusterAccess.readOperator(fixture.openCluster().directory().path()),
        GatewaySettings.DEFAULT);
  }
}
