package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A broker's rules through the command line, on two partitions. */
class TradingCommandsTest {
  @TempDir private Path directory;
  private ClusterFixture fixture;

  @BeforeEach
  void startCluster() throws Exception {
    fixture = new ClusterFixture(directory);
    fixture.initializeCluster("--accounts=100", "--partitions=2");
    runCommand("up --no-restart --warm-up 0");
  }

  @AfterEach
  void stopProcesses() throws IOException {
    fixture.stopProcesses();
  }

  @Test
  void runsACashAccountUnderTheControls() throws Exception {
    Path instruments =
        Files.writeString(
            directory.resolve("instruments.csv"), "symbol,reference_price\nBRK/B,190\n");
    runCommand("instruments " + instruments + " --cause load");
    assertThat(
            fixture
                .runCommand("order-limit", "--firm", "--collar-percent=5%", "--cause=policy")
                .assertExitCode(2)
                .errorOutput())
        .contains("must be a number such as 2.5, but is '5%'");
    runCommand("order-limit --firm --collar-percent 5 --cause policy");
    runCommand("order-limit --firm --max-duplicates 3 --cause policy");
    runCommand("exposure-limit --group acme --amount 150000 --cause credit");
    runCommand("throttle --client desk-a --orders-per-second 10 --cause contract");
    runCommand("venue-confirmation enable --cause router");
    Path requests =
        Files.writeString(
            directory.resolve("requests.csv"),
            """
            time_us,gateway,type,account,id,symbol,side,quantity,price,amount,order_id,account_type
            0,1,open_account,ACME:1,O,,,,,,,cash
            0,1,set_balance,ACME:1,B,,,,,100000
            0,1,set_position,ACME:1,P,BRK/B,,0.5
            0,1,order,ACME:1,A-1,BRK/B,buy,500,190
            0,1,order,ACME:1,A-2,BRK/B,buy,1,199.51
            0,1,order,ACME:1,A-3,BRK/B,sell,0.500001,190
            0,1,fill,ACME:1,F,BRK/B,buy,200,190,,A-1
            0,1,replace,ACME:1,R,,,400,191,,A-1
            """);
    Path results = directory.resolve("results.csv");
    runCommand("replay " + requests + " --output " + results);

    assertThat(Files.readAllLines(results).stream().skip(1).map(line -> line.split(",", -1)[2]))
        .containsExactly(
            "ok", "ok", "ok", "ok", "price_collar", "insufficient_position", "ok", "pending");
    assertThat(runCommand("orders acme:1"))
        .contains("status=pending_replace", "open_quantity=300 filled_quantity=200", "id=A-1");
    assertThat(runCommand("submit venue-replace --account ACME:1 --order-id R"))
        .contains("reason=ok");
    assertThat(runCommand("account ACME:1 --json"))
        .contains(
            "\"balance\":\"62000.0000\",\"exposure\":\"38200.0000\"",
            "\"positions\":{\"BRK/B\":\"200.5\"}");

    runCommand("exposure-limit --firm --amount 40200 --cause capital");
    assertThat(runCommand("controls"))
        .contains(
            "collar_percent=5.00 max_duplicates=3 max_exposure=39200.0000",
            "max_exposure=1000.0000 venue_confirmation=true",
            "Their sum is 40200.0000.",
            "max_exposure=150000.0000",
            "orders_per_second=10");
    assertThat(
            runCommand(
                "submit order --account ACME:1 --symbol BRK/B --side buy --quantity 6 --order-type"
                    + " market"))
        .contains("firm_limit");
    runCommand("kill-switch engage --account ACME:1 --cancel-orders --cause breach");
    assertThat(runCommand("orders ACME:1 --json")).contains("\"status\":\"pending_cancel\"");
  }

  private String runCommand(String line) throws Exception {
    String[] words = line.split(" ", -1);
    return fixture
        .runCommand(words[0], Arrays.copyOfRange(words, 1, words.length))
        .assertExitCode(0)
        .output();
  }
}
