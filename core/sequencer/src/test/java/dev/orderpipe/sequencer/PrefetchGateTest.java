package dev.orderpipe.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.multicast.LinkSettings;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.control.PrefetchDoneEncoder;
import dev.orderpipe.protocol.control.ReadOverrunEncoder;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.sequencer.FakeChain.Stamp;
import dev.orderpipe.simulatedio.KnownIssue;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PrefetchGateTest {
  /**
   * The default flow window of 8 batches would limit the rate of stamps more than the gate does.
   */
  private final TestCluster cluster =
      new TestCluster(LinkSettings.DEFAULTS.withCapacity(1 << 20, 1 << 20, 1024));

  private final TestClient heldGateway = cluster.openClient(1);
  private final TestClient otherGateway = cluster.openClient(2);
  private final List<Stamp> stamps = cluster.chains.getFirst().stamps;

  PrefetchGateTest() throws IOException {
    Buffer body = new Buffer(ReadOverrunEncoder.BLOCK_LENGTH);
    new ReadOverrunEncoder().wrap(body, 0).sessionId(heldGateway.sessionId);
    sendFromOrderReplica(0, MessageType.READ_OVERRUN, body);
    heldGateway.sendRequests(0, 3);
  }

  @Test
  void otherSessionsPassTheHeldRequests() {
    otherGateway.sendRequests(0, 1);
    assertThat(stamps).map(Stamp::sessionId).containsExactly(2);
  }

  @Test
  void stampsWhatTwoReplicasHavePrefetched() {
    confirmPrefetch(0, heldGateway.sessionNumber, 3);
    confirmPrefetch(1, heldGateway.sessionNumber - 1, 3);
    assertThat(stamps).isEmpty();
    confirmPrefetch(2, heldGateway.sessionNumber, 2);
    assertThat(stamps).map(Stamp::requestNumber).containsExactly(0L, 1L);
  }

  @Test
  void stampsInSessionOrderWithoutAnyConfirmation() {
    heldGateway.sendRequests(3, 1);
    cluster.simulation.runFor(Duration.ofMillis(30));
    assertThat(stamps).map(Stamp::requestNumber).containsExactly(0L, 1L, 2L, 3L);
  }

  @Test
  void holdEndsWithoutFurtherReports() {
    cluster.simulation.runFor(Duration.ofSeconds(2));
    heldGateway.sendRequests(3, 1);
    assertThat(stamps).hasSize(4);
  }

  @ParameterizedTest
  @CsvSource({"0, 12", "800000, 4"})
  void windowGrowsOnlyWhileReadsAreCheap(int costPerRequestNs, int expectedCount) {
    otherGateway.sendRequests(0, 1);
    heldGateway.sendRequests(3, 9);

    // A confirmation of requests that were not sent is ignored.
    for (long endNumber : new long[] {4, 12}) {
      confirmPrefetch(0, heldGateway.sessionNumber, endNumber, costPerRequestNs);
      confirmPrefetch(1, heldGateway.sessionNumber, endNumber, costPerRequestNs);
    }

    assertThat(stamps).filteredOn(stamp -> stamp.sessionId() == 1).hasSize(expectedCount);
  }

  @Test
  void aBacklogAdvancesAsFastAsItsReadsEnd() {
    assertThat(countDiskReadsOfABacklog()).as("the pace permits 50").isGreaterThan(2 * 50);
  }

  @Test
  @KnownIssue(
      cause = "at that pace its gateway would refuse new cancels",
      failure = "40 ms at 1,250/s.* to be less than or equal to: 66")
  void aBacklogKeepsThePaceOfDiskReads() {
    assertThat(countDiskReadsOfABacklog())
        .as("40 ms at 1,250/s, and one window")
        .isLessThanOrEqualTo(50 + 16);
  }

  /** Returns how many requests that each read the disk are stamped in 40 ms. */
  private long countDiskReadsOfABacklog() {
    for (int first = 3; first < 603; first += 20) {
      heldGateway.sendRequests(first, 20);
      otherGateway.sendRequests(first / 20, 1);
    }
    long initialCount = countHeldStamps();

    for (int step = 0; step < 20; step++) {
      // The gate ignores the confirmations beyond its window.
      for (long windowSize = 4; windowSize <= 16; windowSize *= 2) {
        Buffer done =
            encodeDone(heldGateway.sessionNumber, countHeldStamps() + windowSize, 800_000);
        cluster.chains.get(0).sendFromOrderReplica(MessageType.PREFETCH_DONE, done);
        cluster.chains.get(1).sendFromOrderReplica(MessageType.PREFETCH_DONE, done);
      }
      cluster.simulation.runFor(Duration.ofMillis(2));
    }

    return countHeldStamps() - initialCount;
  }

  @Test
  void aBacklogIsStillPaced() {
    for (int first = 3; first < 2003; first += 100) {
      heldGateway.sendRequests(first, 100);
      otherGateway.sendRequests(first / 100, 1);
    }
    // The first confirmation also pays for the requests that have timed out.
    confirmCachedReads(75);
    long initialCount = countHeldStamps();

    confirmCachedReads(100);

    assertThat(countHeldStamps() - initialCount).as("20 ms at 25,000/s").isBetween(440L, 560L);
  }

  private void confirmCachedReads(int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      // The gate ignores the confirmations beyond its window.
      long stampCount = countHeldStamps();
      for (long endNumber = stampCount + 1024; endNumber > stampCount; endNumber -= 16) {
        Buffer done = encodeDone(heldGateway.sessionNumber, endNumber, 40_000);
        cluster.chains.get(0).sendFromOrderReplica(MessageType.PREFETCH_DONE, done);
        cluster.chains.get(1).sendFromOrderReplica(MessageType.PREFETCH_DONE, done);
      }
      cluster.simulation.runFor(Duration.ofNanos(200_000));
    }
  }

  private long countHeldStamps() {
    return stamps.stream().filter(stamp -> stamp.sessionId() == 1).count();
  }

  private void confirmPrefetch(int replicaIndex, long sessionNumber, long endNumber) {
    confirmPrefetch(replicaIndex, sessionNumber, endNumber, 0);
  }

  private void confirmPrefetch(
      int replicaIndex, long sessionNumber, long endNumber, int costPerRequestNs) {
    sendFromOrderReplica(
        replicaIndex,
        MessageType.PREFETCH_DONE,
        encodeDone(sessionNumber, endNumber, costPerRequestNs));
  }

  private Buffer encodeDone(long sessionNumber, long endNumber, int costPerRequestNs) {
    Buffer body = new Buffer(PrefetchDoneEncoder.BLOCK_LENGTH);
    new PrefetchDoneEncoder()
        .wrap(body, 0)
        .sessionId(heldGateway.sessionId)
        .sessionNumber(sessionNumber)
        .endRequestNumber(endNumber)
        .costPerRequestNs(costPerRequestNs);
    return body;
  }

  private void sendFromOrderReplica(int replicaIndex, MessageType type, Buffer body) {
    cluster.chains.get(replicaIndex).sendFromOrderReplica(type, body);
    cluster.simulation.runFor(Duration.ofMillis(8));
  }
}
