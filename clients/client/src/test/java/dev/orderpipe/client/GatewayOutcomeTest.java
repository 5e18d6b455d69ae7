package dev.orderpipe.client;

import static dev.orderpipe.client.FakePartition.CREDIT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.net.ConnectException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Refused and unknown outcomes, sessions and trading days. All times are simulated. */
class GatewayOutcomeTest {
  private final Simulation simulation = new Simulation(1);
  private final FakePartition partition;

  GatewayOutcomeTest() throws IOException {
    partition = SimulatedGatewayFixture.startPartition(simulation, 0);
  }

  @Test
  void outageRefusesOnlyWhatWasNeverTransmitted() throws IOException {
    SimulatedGatewayFixture client =
        connect(1, GatewaySettings.DEFAULT.withRequestTimeout(ofSeconds(2)));
    simulation.getNetwork().isolate(SimulatedGatewayFixture.PROCESS_NAME);
    client.submitDeposits(CREDIT);
    simulation.runFor(ofMillis(1));
    client.submitDeposits(10);
    simulation.runFor(ofSeconds(1));
    assertThat(client.countResults(Reason.UNAVAILABLE)).isEqualTo(10);
    assertThat(client.submitDeposit()).isEqualTo(Reason.UNAVAILABLE);

    simulation.runFor(ofSeconds(2));
    assertThat(client.countResults(Reason.TIMEOUT)).isEqualTo(CREDIT);

    simulation.getNetwork().heal();
    simulation.runFor(ofSeconds(1));
    assertThat(client.gateway.isAvailable()).isTrue();
    assertThat(partition.records).hasSize(CREDIT);
    assertThat(client.resultTags).hasSize(CREDIT + 10).doesNotHaveDuplicates();
  }

  @Test
  void refusesAfterOneSecondWithoutReplies() throws IOException {
    SimulatedGatewayFixture client = connect();
    Arrays.fill(partition.replyReasons, null);
    client.submitDeposit();
    simulation.runFor(ofMillis(950));
    assertThat(client.submitDeposit()).isNull();
    simulation.runFor(ofMillis(150));
    assertThat(client.submitDeposit()).isEqualTo(Reason.UNAVAILABLE);
  }

  @Test
  void pauseOfTheGatewayItselfRefusesNothing() throws IOException {
    SimulatedGatewayFixture client = connect();
    client.submitDeposits(3 * CREDIT);
    client.process.pause();
    simulation.runFor(ofSeconds(5));
    client.process.resume();
    simulation.runFor(ofMillis(100));
    assertThat(client.countResults(Reason.OK)).isEqualTo(3L * CREDIT);
  }

  @Test
  void followsTheSignalsOfTheSequencers() throws IOException {
    SimulatedGatewayFixture client = connect();
    partition.available = false;
    simulation.runFor(ofMillis(500));
    assertThat(client.submitDeposit()).isEqualTo(Reason.UNAVAILABLE);

    partition.available = true;
    partition.lowDisk = true;
    simulation.runFor(ofMillis(500));
    assertThat(client.submitDeposit()).isEqualTo(Reason.LOW_DISK);
    assertThat(client.submit(new Request().setCancel(1, "C-1", "A-1"))).isNull();
    assertThat(client.gateway.findRefusalReason()).isEqualTo(Reason.LOW_DISK);

    partition.lowDisk = false;
    simulation.runFor(ofMillis(500));
    assertThat(client.gateway.findRefusalReason()).isNull();
  }

  @Test
  void refusesRetriesWhileATimedOutRequestIsUnanswered() throws IOException {
    SimulatedGatewayFixture client =
        connect(1, GatewaySettings.DEFAULT.withRequestTimeout(ofMillis(50)));
    Arrays.fill(partition.replyReasons, null);
    client.submitDeposit();
    simulation.runFor(ofMillis(100));
    assertThat(client.submitDeposit()).isEqualTo(Reason.OVERLOADED);

    Arrays.fill(partition.replyReasons, Reason.OK);
    simulation.runFor(ofMillis(100));
    assertThat(client.submitDeposit()).isNull();
  }

  @Test
  void oneConfirmedReplyIsAnAnswer() throws IOException {
    SimulatedGatewayFixture client = connect();
    Arrays.fill(partition.replyReasons, 1, partition.replyReasons.length, null);
    partition.confirmsReplies = true;
    client.submitDeposit();
    simulation.runFor(ofMillis(1));
    assertThat(client.countResults(Reason.OK)).isOne();
  }

  @Test
  void fullQueueRefuses() throws IOException {
    SimulatedGatewayFixture client = connect(1, GatewaySettings.DEFAULT.withQueueCapacity(5));
    client.submitDeposits(5);
    assertThat(client.submitDeposit()).isEqualTo(Reason.OVERLOADED);
  }

  @Test
  void burstIsAdmittedWholeButItsDelayRefusesLaterRequests() throws IOException {
    SimulatedGatewayFixture client =
        connect(1, GatewaySettings.DEFAULT.withMaxQueueDelay(ofMillis(2)));
    client.submitDeposits(100 * CREDIT);
    simulation.runFor(ofMillis(4));
    assertThat(client.submitDeposit()).isEqualTo(Reason.OVERLOADED);
    simulation.runFor(ofSeconds(1));
    assertThat(client.countResults(Reason.OK)).isEqualTo(100L * CREDIT);
    assertThat(client.submitDeposit()).isNull();
  }

  @Test
  void overloadRefusesQueuedDepositsButPassesEveryCancelInOrder() throws IOException {
    SimulatedGatewayFixture client =
        connect(1, GatewaySettings.DEFAULT.withMaxQueueDelay(ofMillis(40)));
    simulation
        .getNetwork()
        .setOutboundDelay(SimulatedGatewayFixture.PROCESS_NAME, ofMillis(1), ofMillis(1));
    List<Buffer> cancels = new ArrayList<>();
    int queuedCount = 0;
    for (int step = 0; step < 200; step++) {
      for (int i = 0; i < 3 * CREDIT; i++) {
        queuedCount += client.submitDeposit() == null ? 1 : 0;
      }
      Request cancel = new Request().setCancel(1, "C-" + step, "O-" + step);
      cancels.add(SimulatedGatewayFixture.copyRecord(cancel));
      assertThat(client.submit(cancel)).as("cancel %d", step).isNull();
      simulation.runFor(ofMillis(1));
    }
    simulation.runFor(ofMillis(20));

    assertThat(client.results).hasSize(queuedCount + cancels.size());
    assertThat(client.countResults(Reason.OVERLOADED)).isPositive();
    assertThat(partition.records)
        .hasSize((int) client.countResults(Reason.OK))
        .filteredOn(record -> RequestClasses.isUrgent(record, 0))
        .extracting(Buffer::byteArray)
        .containsExactlyElementsOf(cancels.stream().map(Buffer::byteArray).toList());
  }

  @Test
  void fencedGatewayReportsUnknownAndDoesNotReopen() throws IOException {
    SimulatedGatewayFixture first = connect();
    Arrays.fill(partition.replyReasons, null);
    first.submitDeposit();
    SimulatedGatewayFixture second = connect();
    simulation.runFor(ofSeconds(2));

    assertThat(first.results).extracting(Result::getReason).containsExactly(Reason.SESSION_LOST);
    assertThat(first.gateway.isFenced()).isTrue();
    assertThat(first.submitDeposit()).isEqualTo(Reason.FENCED);
    assertThat(second.gateway.isAvailable()).isTrue();
  }

  @Test
  void operatorReopensAnExpiredSession() throws IOException {
    SimulatedGatewayFixture client = connect(Principals.OPERATOR, GatewaySettings.DEFAULT);
    partition.closeSession();
    client.submitDeposit();
    simulation.runFor(ofMillis(100));
    client.submitDeposit();
    simulation.runFor(ofMillis(100));
    assertThat(client.results)
        .extracting(Result::getReason)
        .containsExactly(Reason.SESSION_LOST, Reason.OK);
  }

  @Test
  void closeFromTheHandlerReportsEveryRequestOnce() throws IOException {
    SimulatedGatewayFixture client = connect();
    client.resultAction = client.gateway::close;
    client.submitDeposits(10 * CREDIT);
    simulation.runFor(ofSeconds(1));

    assertThat(client.resultTags).hasSize(10 * CREDIT).doesNotHaveDuplicates();
    assertThat(client.countResults(Reason.CLOSED))
        .isPositive()
        .isEqualTo(10L * CREDIT - partition.records.size());
    assertThat(partition.hasOpenSession()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, OK", "0, ID_CONFLICT", "20270109, DAY_CLOSED", "20270301, DAY_NOT_STARTED"})
  void sendsAndReportsTheTradingDayOfTheRequest(int tradingDay, Reason reply) throws IOException {
    SimulatedGatewayFixture client = connect();
    Arrays.fill(partition.replyReasons, reply);
    Request deposit = new Request().setDeposit(1, "D-1", 1).setTradingDay(tradingDay);

    client.submit(deposit);
    simulation.runFor(ofMillis(10));

    assertThat(partition.records.getFirst().byteArray())
        .isEqualTo(SimulatedGatewayFixture.copyRecord(deposit).byteArray());
    assertThat(client.results.getFirst().getReason()).isEqualTo(reply);
    assertThat(client.results.getFirst().getTradingDay()).isEqualTo(tradingDay);
  }

  @Test
  void aHandlerThatThrowsStillGetsEveryResultOnce() throws IOException {
    SimulatedGatewayFixture client = connect();
    List<RuntimeException> failures = new ArrayList<>();
    client.failureAction = failures::add;
    client.resultAction =
        () -> {
          if (client.results.size() == 3) {
            throw new IllegalStateException("handler failed");
          }
        };

    client.submitDeposits(10);
    simulation.runFor(ofSeconds(2));

    assertThat(failures).extracting(Throwable::getMessage).containsExactly("handler failed");
    assertThat(client.resultTags).hasSize(10).doesNotHaveDuplicates();
    assertThat(client.countResults(Reason.OK)).isEqualTo(10);
    assertThat(client.submitDeposit()).isNull();
  }

  @Test
  void aHandlerThatPollsGetsAnErrorAndEveryResultOnce() throws IOException {
    SimulatedGatewayFixture client = connect();
    List<RuntimeException> failures = new ArrayList<>();
    client.failureAction = failures::add;
    client.resultAction = () -> client.gateway.doWork(client.process.getClock().getMonotonicNs());

    client.submitDeposits(10);
    simulation.runFor(ofSeconds(2));

    assertThat(failures).isNotEmpty().hasOnlyElementsOfType(IllegalStateException.class);
    assertThat(client.resultTags).hasSize(10).doesNotHaveDuplicates();
  }

  @Test
  void aHandlerThatThrowsDuringACloseLosesNoResultOfAnotherGateway() throws IOException {
    List<Long> tags = new ArrayList<>();
    GatewayConnection connection =
        new GatewayConnection(
            simulation.createProcess("gateways"),
            List.of(
                FakePartition.createAccess(1, partition),
                FakePartition.createAccess(2, partition)));
    ResultHandler handler =
        (tag, _) -> {
          tags.add(tag);
          throw new IllegalStateException("handler failed");
        };
    for (int id = 1; id <= 2; id++) {
      Gateway gateway = connection.openGateway(id, GatewaySettings.DEFAULT, handler);
      assertThat(gateway.submit(new Request().setDeposit(1, "D", 1), id)).isNull();
    }

    assertThatThrownBy(connection::close).hasMessage("handler failed");
    assertThat(tags).containsExactly(1L, 2L);
  }

  @Test
  void connectErrorNamesAWrongKey() throws IOException {
    ClusterAccess access =
        new ClusterAccess(
            FakePartition.createAccess(1, partition).config(),
            1,
            FakePartition.NODE_KEY.deriveClientKey(2));
    SimulatedGatewayFixture client =
        new SimulatedGatewayFixture(simulation, access, GatewaySettings.DEFAULT);
    assertThat(client.gateway.finishConnect()).isFalse();
    simulation.runFor(ofSeconds(5));
    assertThatThrownBy(client.gateway::finishConnect)
        .isInstanceOf(ConnectException.class)
        .hasMessageContaining("the key of gateway 1 is wrong");
  }

  private SimulatedGatewayFixture connect() throws IOException {
    return connect(1, GatewaySettings.DEFAULT);
  }

  private SimulatedGatewayFixture connect(int principal, GatewaySettings settings)
      throws IOException {
    return new SimulatedGatewayFixture(
        simulation, FakePartition.createAccess(principal, partition), settings);
  }
}
