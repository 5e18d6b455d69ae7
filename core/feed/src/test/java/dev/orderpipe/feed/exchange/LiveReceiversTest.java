package dev.orderpipe.feed.exchange;

import static dev.orderpipe.feed.exchange.FakeSequencer.ENTRY_RECORD_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.orderpipe.feed.PositionGoneException;
import dev.orderpipe.feed.PositionLostException;
import dev.orderpipe.feed.format.DecidedEntry;
import dev.orderpipe.feed.message.FetchStatus;
import dev.orderpipe.io.system.SystemEnvironment;
import dev.orderpipe.io.system.scheduling.PollingSettings;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.transport.TransportSettings;
import dev.orderpipe.simulatedio.KnownIssue;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class LiveReceiversTest {
  /** Exceeds the tests' timeout, so that no test passes because of a failover. */
  private static final int LONG_WAIT_MS = 65_000;

  private final List<FakeSequencer> sequencers = new ArrayList<>();
  private final List<Closeable> listeners = new ArrayList<>();
  private SystemEnvironment environment;
  private FeedClient client;
  private FeedReader reader;
  private int maxWaitMs = LONG_WAIT_MS;
  private long receivedSequence;
  private long failingSequence;

  @BeforeEach
  void startReceivers() throws IOException {
    environment = new SystemEnvironment(PollingSettings.PORTABLE);
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (int index = 0; index < NodeId.COUNT; index++) {
      addresses.add(index < NodeId.GROUP_SIZE ? startListener(index) : addresses.getFirst());
    }
    Key key = Key.generate(environment.getRandom());
    TransportSettings settings = new TransportSettings(42, 0, addresses, 1472);
    listeners.forEach(_ -> sequencers.add(new FakeSequencer(environment, key, settings)));
    client = new FeedClient(environment, settings, key);
    reader = new FeedReader(client, 1, 0);
    reader.enableLiveReceivers();
    readThrough(decideEntries(1, sequencers));
  }

  @AfterEach
  void stopReceivers() throws IOException, InterruptedException {
    reader.close();
    joinReceivers();
    for (Closeable listener : listeners) {
      listener.close();
    }
    environment.close();
  }

  @Test
  void takesEachEntryOnceFromTheFirstSequencerThatHasIt() throws IOException {
    List<Thread> receivers = listReceivers();
    for (int step = 0; step < 12; step++) {
      readThrough(decideEntries(2, List.of(sequencers.get(step % NodeId.GROUP_SIZE))));
      readThrough(decideEntries(5, sequencers));
    }
    assertThat(receivers).hasSize(NodeId.GROUP_SIZE).allMatch(Thread::isAlive);
  }

  @Test
  void usesASequencerAgainAfterItsFailure() throws IOException {
    for (FakeSequencer survivor : sequencers) {
      sequencers.forEach(sequencer -> sequencer.isFailing = !sequencer.equals(survivor));
      readThrough(decideEntries(20, sequencers));
    }
  }

  @Test
  void passesOnlyTheFailedRecordAgain() throws IOException {
    failingSequence = receivedSequence + ENTRY_RECORD_COUNT + 7;
    long lastSequence = decideEntries(5, sequencers);
    assertThatThrownBy(() -> readThrough(lastSequence)).hasMessage("handler failure");
    assertThat(reader.getNextSequence()).isEqualTo(failingSequence);

    failingSequence = 0;
    readThrough(lastSequence);
  }

  @Test
  void stopsForASlowConsumerAndResumesWithoutAGap() throws Exception {
    long lastSequence = decideEntries(700, sequencers);
    joinReceivers();

    readThrough(lastSequence);
    readThrough(decideEntries(1, List.of(sequencers.getLast())));
  }

  /** Its receivers would occupy the subscriber slot that the consumer is waiting for. */
  @Test
  void stopsForABlockedConsumerAndResumesWithoutAGap() throws Exception {
    List<Thread> receivers = listReceivers();
    long lastSequence = decideEntries(1, sequencers);

    assertThat(receivers.getFirst().join(Duration.ofSeconds(30))).isTrue();
    readThrough(lastSequence);
    readThrough(decideEntries(1, sequencers));
  }

  @Test
  void reportsAnOutageOfAllSequencersAndResumes() throws IOException {
    sequencers.forEach(sequencer -> sequencer.isFailing = true);
    while (reader.getOutageCause() == null) {
      reader.pollRecords(1, this::checkRecord);
    }

    sequencers.getLast().isFailing = false;
    readThrough(decideEntries(3, sequencers));
    assertThat(reader.getOutageCause()).isNull();
  }

  @Test
  void reportsAPositionThatNoSequencerRetains() {
    maxWaitMs = 1;
    long retainedSequence = receivedSequence + ENTRY_RECORD_COUNT + 1;
    sequencers.forEach(sequencer -> sequencer.firstSequence = retainedSequence);

    assertThatThrownBy(() -> readThrough(decideEntries(3, sequencers)))
        .isInstanceOf(PositionGoneException.class);
  }

  @Test
  void continuesWithNewTicketsAfterARestartOfAllSequencers() throws IOException {
    FeedClient other = client.createCopy();
    other.fetchEntries(other.getAddress(0), 1, 0);
    sequencers.forEach(sequencer -> sequencer.tickets = new TicketTable(-1000));

    assertThat(other.fetchEntries(other.getAddress(0), 1, 0).status()).isEqualTo(FetchStatus.FOUND);
    readThrough(decideEntries(3, sequencers));
  }

  @Test
  void startsAtARetainedRecordAlthoughOneSequencerIsEmpty() throws IOException {
    List<FakeSequencer> intact = sequencers.subList(1, NodeId.GROUP_SIZE);
    decideEntries(5, intact);
    intact.forEach(sequencer -> sequencer.firstSequence = 2001);
    sequencers.getFirst().lastSequence = 0;

    assertThat(openAtOldest().getNextSequence()).isEqualTo(2001);
  }

  @Test
  void startsAfterOldRecordsOnlyIfAllSequencersLackTheirSuccessors() throws IOException {
    decideEntries(5, sequencers);
    sequencers.forEach(sequencer -> sequencer.firstSequence = 3001);
    sequencers.getFirst().lastOldSequence = 1000;
    assertThat(openAtOldest().getNextSequence()).isEqualTo(3001);

    sequencers.getLast().firstSequence = 1001;
    assertThat(openAtOldest().getNextSequence()).isEqualTo(1);
  }

  @Test
  void followsTheRetentionOnlyUntilTheFirstRecord() throws IOException {
    decideEntries(5, sequencers);
    FeedReader oldest = openAtOldest();
    sequencers.forEach(sequencer -> sequencer.firstSequence = 2001);
    List<Long> sequences = new ArrayList<>();
    while (sequences.isEmpty()) {
      oldest.pollRecords(0, entry -> sequences.add(entry.getRecord().getSequence()));
    }
    assertThat(sequences).startsWith(2001L);

    sequencers.forEach(sequencer -> sequencer.firstSequence = 5001);
    assertThatThrownBy(() -> oldest.pollRecords(0, _ -> {}))
        .isInstanceOf(PositionGoneException.class);
  }

  @Test
  void rejectsANewHistoryWhileItIsConnected() throws IOException {
    readThrough(decideEntries(2, sequencers));
    sequencers.forEach(sequencer -> sequencer.forkSequence = 2001);
    long lastSequence = decideEntries(2, sequencers);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> readThrough(lastSequence)).isInstanceOf(PositionLostException.class);
    }
    assertThat(receivedSequence).isEqualTo(3000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1001, 1500, 2000})
  void resumesOnlyIfTheEntryOfItsPositionHasSurvived(long sequence) throws IOException {
    readThrough(decideEntries(1, sequencers));
    long digest = reader.getPreviousDigest();
    reader.close();
    long lastSequence = decideEntries(2, sequencers);

    sequencers.forEach(sequencer -> sequencer.forkSequence = 2001);
    resumeReader(sequence, digest);
    readThrough(lastSequence);

    sequencers.forEach(sequencer -> sequencer.forkSequence = 1001);
    resumeReader(sequence, digest);
    assertThatThrownBy(() -> readThrough(lastSequence)).isInstanceOf(PositionLostException.class);
    assertThat(receivedSequence).isEqualTo(sequence);
  }

  @Test
  void waitsForLaggingRecordsButRejectsAPositionBeyondTwoLogs() throws IOException {
    readThrough(decideEntries(1, sequencers));
    resumeReader(receivedSequence, reader.getPreviousDigest());
    sequencers.forEach(sequencer -> sequencer.lastSequence = 1000);
    sequencers.getFirst().coversLog = true;

    reader.pollRecords(maxWaitMs, this::checkRecord);
    assertThat(reader.getOutageCause()).contains("only through 1000");

    sequencers.getLast().coversLog = true;
    assertThatThrownBy(() -> reader.pollRecords(maxWaitMs, this::checkRecord))
        .isInstanceOf(PositionLostException.class);
  }

  @Test
  @KnownIssue(
      cause = "Such a position is equal in both histories",
      failure = "Expecting code to raise a throwable")
  void rejectsALostPositionWithoutADigest() throws IOException {
    resumeReader(receivedSequence, FeedReader.UNKNOWN_DIGEST);
    sequencers.forEach(sequencer -> sequencer.forkSequence = 1);

    assertThatThrownBy(() -> readThrough(decideEntries(1, sequencers)))
        .isInstanceOf(PositionLostException.class);
  }

  private void resumeReader(long sequence, long digest) throws IOException {
    reader.close();
    reader = new FeedReader(client, sequence + 1, digest, 0);
    receivedSequence = sequence;
  }

  private FeedReader openAtOldest() throws IOException {
    FeedReader oldest = new FeedReader(client.createCopy(), 1, 0);
    assertThat(oldest.trySkipToRetainedRecord()).isTrue();
    return oldest;
  }

  private InetSocketAddress startListener(int replicaIndex) throws IOException {
    InetSocketAddress address;
    try (var placeholder = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = (InetSocketAddress) placeholder.getLocalSocketAddress();
    }
    listeners.add(
        environment
            .getNetwork()
            .listen(
                address,
                (request, response) -> sequencers.get(replicaIndex).handle(request, response)));
    return address;
  }

  private long decideEntries(long entryCount, List<FakeSequencer> targets) {
    long lastSequence = receivedSequence + entryCount * ENTRY_RECORD_COUNT;
    targets.forEach(sequencer -> sequencer.lastSequence = lastSequence);
    return lastSequence;
  }

  private void readThrough(long lastSequence) throws IOException {
    while (reader.getNextSequence() <= lastSequence) {
      reader.pollRecords(maxWaitMs, this::checkRecord);
    }
    assertThat(receivedSequence).isEqualTo(lastSequence);
  }

  private void checkRecord(DecidedEntry entry) throws IOException {
    if (entry.getRecord().getSequence() == failingSequence) {
      throw new IOException("handler failure");
    }
    assertEquals(++receivedSequence, entry.getRecord().getSequence());
  }

  private static List<Thread> listReceivers() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("feed-receiver-"))
        .toList();
  }

  private static void joinReceivers() throws InterruptedException {
    for (Thread thread : listReceivers()) {
      thread.join();
    }
  }
}
