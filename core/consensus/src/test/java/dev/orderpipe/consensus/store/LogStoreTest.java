package dev.orderpipe.consensus.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.orderpipe.io.Agent;
import dev.orderpipe.io.BulkMessage;
import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.simulatedio.ReadFailingDisk;
import dev.orderpipe.simulatedio.SimulatedDisk;
import dev.orderpipe.simulatedio.SimulatedProcess;
import dev.orderpipe.simulatedio.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LogStoreTest {
  private static final int PAYLOAD_BYTES = 1000;
  private static final StoreSettings SETTINGS = StoreSettings.createSmall(PAYLOAD_BYTES);
  private static final String FIRST_SEGMENT = SegmentNames.getName(1);

  private final Simulation simulation = new Simulation(1);
  private final RandomGenerator random = simulation.createRandom();
  private final SimulatedDisk dataDisk = simulation.createDisk();
  private final SimulatedDisk proofDisk = simulation.createDisk();
  private SimulatedProcess process;
  private LogStore store;
  private LocalLog log;

  /** Block 0 holds the empty first frame, so {@link #commitEntries} puts entry n in block n. */
  @BeforeEach
  void setUp() throws IOException {
    LogDisks.format(dataDisk);
    openStore();
    awaitWrites();
  }

  @Test
  void logSurvivesPowerLossAtEveryPositionInASegment() throws IOException {
    for (int index = 1; index <= 70; index++) {
      commitEntries(1);
      long digest = log.getLastDigest();
      reopenAfterPowerLoss();
      assertThat(log.getLastIndex()).isEqualTo(index);
      assertThat(log.getLastDigest()).isEqualTo(digest);
      log.advanceCommitIndex(index);
      assertThat(getLostRank()).isEqualTo(LogRank.NONE);
    }
  }

  @Test
  void tornWritesAreNotCorruption() throws IOException {
    long tornCount = 0;
    for (int i = 0; i < 200; i++) {
      long durableIndex = log.getDurableIndex();
      log.advanceCommitIndex(durableIndex);
      appendEntries(14);
      log.flush();
      reopenAfterPowerLoss();
      tornCount += process.getMetrics().register("log_torn_writes_total").get();
      assertThat(log.getLastIndex()).isGreaterThanOrEqualTo(durableIndex);
      assertThat(getLostRank()).isEqualTo(LogRank.NONE);
      simulation.runFor(Duration.ofMillis(random.nextInt(3)));
    }
    assertThat(tornCount).isPositive();
  }

  @Test
  void truncationSurvivesARestartAndIsHiddenFromReaders() throws IOException {
    commitEntries(3);
    appendEntries(10);
    awaitWrites();
    log.truncateAfter(5);
    commitEntries(2);
    List<Long> expected = LongStream.rangeClosed(1, 7).map(log::getDigest).boxed().toList();
    simulation.runFor(Duration.ofMillis(200));
    reopenAfterPowerLoss();
    awaitWrites();

    assertThat(log.getLastDigest()).isEqualTo(expected.getLast());
    BulkMessage entries = new BulkMessage();
    store.getReader().readEntries(4, 7, entries);
    assertThat(entries.getLength()).isEqualTo(2 * SETTINGS.getMaxEntryBytes());
    List<Long> audited = new ArrayList<>();
    assertThat(LogAudit.readEntries(dataDisk, entry -> audited.add(entry.getDigest())))
        .isEqualTo(new LogAudit.Summary(1, 7, 0, 0));
    assertThat(audited).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"5, 3", "5, 40", "5, 117", "5, 500", "10, 500"})
  void corruptEntryIsRememberedAcrossRestarts(int index, int offset) throws IOException {
    commitEntries(10);
    simulation.runFor(Duration.ofMillis(200));
    dataDisk.flipBit(FIRST_SEGMENT, (long) index * Disk.BLOCK_SIZE + offset);
    assertThat(LogAudit.readEntries(dataDisk, _ -> {}).missingCount()).isPositive();
    assertThatThrownBy(() -> store.getReader().readEntries(index, 10, new BulkMessage()))
        .hasMessageContaining("corrupt");
    for (int i = 0; i < 2; i++) {
      reopenAfterPowerLoss();
      awaitWrites();
      assertThat(log.getLastIndex()).isEqualTo(index - 1);
      assertThat(getLostRank()).isEqualTo(new LogRank(0, 10));
    }
  }

  @Test
  void baseThatPrecedesAnInstalledSnapshotIsDamage() throws IOException {
    Buffer oldBase = DiskEnvelope.readFile(dataDisk, BaseFile.FILE_NAME, Disk.BLOCK_SIZE);
    assertThat(store.getSnapshots().tryInstall(new Snapshot(50, 7, new byte[0]))).isTrue();
    simulation.runFor(Duration.ofMillis(50));
    commitEntries(1);
    try (DiskFile file = dataDisk.open(BaseFile.FILE_NAME, Disk.Mode.WRITE)) {
      file.write(0, oldBase.byteArray(), 0, oldBase.capacity());
      file.sync();
    }
    reopenAfterPowerLoss();
    assertThat(log.getLastIndex()).isZero();
    assertThat(getLostRank()).isEqualTo(new LogRank(0, 51));
  }

  @Test
  void restartSkipsTheEntriesBeforeTheResumePointButServesThem() throws IOException {
    trimWithResumePoint(20, 70);
    dataDisk.flipBit(FIRST_SEGMENT, 25L * Disk.BLOCK_SIZE + 500);
    reopenAfterPowerLoss();
    awaitWrites();

    assertThat(getLostRank()).isEqualTo(LogRank.NONE);
    assertThat(log.getLastIndex()).isEqualTo(80);
    assertThat(store.getSnapshots().getBase().getIndex()).isEqualTo(20);
    assertThat(store.getSnapshots().getDurableIndex()).isEqualTo(70);
    assertThatThrownBy(() -> store.getReader().readEntries(25, 25, new BulkMessage()))
        .hasMessageContaining("corrupt");
    BulkMessage entries = new BulkMessage();
    for (int index = 26; index <= 80; index++) {
      store.getReader().readEntries(index, index, entries);
    }
    assertThat(entries.getLength()).isEqualTo(55 * SETTINGS.getMaxEntryBytes());
  }

  @Test
  void resumePointBecomesTheBaseAfterARestart() throws IOException {
    trimWithResumePoint(20, 70);
    reopenAfterPowerLoss();
    store.getSnapshots().trim(70);
    simulation.runFor(Duration.ofMillis(200));
    reopenAfterPowerLoss();
    assertThat(store.getSnapshots().getBase().getIndex()).isEqualTo(70);
    assertThat(log.getLastIndex()).isEqualTo(80);
  }

  @Test
  void corruptResumePointIsIgnored() throws IOException {
    trimWithResumePoint(20, 70);
    int length = DiskEnvelope.readFile(dataDisk, BaseFile.FILE_NAME, Disk.BLOCK_SIZE).capacity();
    dataDisk.flipBit(BaseFile.FILE_NAME, length - 1);
    reopenAfterPowerLoss();
    assertThat(store.getSnapshots().getResumeSnapshot().getIndex()).isEqualTo(20);
    assertThat(log.getLastIndex()).isEqualTo(80);
    assertThat(getLostRank()).isEqualTo(LogRank.NONE);
  }

  @Test
  void missingSegmentOfTheResumePointIsDamage() throws IOException {
    trimWithResumePoint(20, 70);
    process.crash();
    dataDisk.delete(SegmentNames.getName(3));
    openStore();
    assertThat(getLostRank()).isNotEqualTo(LogRank.NONE);
    assertThat(store.getSnapshots().getBase().getIndex()).isEqualTo(70);
    assertThat(log.getLastIndex()).isEqualTo(70);
  }

  @Test
  void missingSegmentIsDamage() throws IOException {
    commitEntries(80);
    process.crash();
    dataDisk.delete(SegmentNames.getName(2));
    openStore();
    assertThat(getLostRank()).isEqualTo(new LogRank(0, 80));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void voteSurvivesTheCorruptionOfEitherCopy(int copy) throws IOException {
    store.getVotes().setVote(store.getVotes().getVote().withView(7));
    awaitWrites();
    dataDisk.flipBit(VoteFile.FILE_NAME, (long) copy * Disk.BLOCK_SIZE + 30);
    reopenAfterPowerLoss();
    assertThat(store.getVotes().getVote().view()).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 8})
  void unreadableBlockIsDamageEvenInTheLastFrame(int block) throws IOException {
    commitEntries(8);
    process.crash();
    ReadFailingDisk disk = new ReadFailingDisk(dataDisk);
    disk.addBadSector(FIRST_SEGMENT, (long) block * Disk.BLOCK_SIZE);

    DiskCheck found = DiskCheck.inspectDisks(disk, proofDisk, SETTINGS);

    assertThat(found.scan().getEnd().index()).isEqualTo(block - 1);
    assertThat(found.lostRank().index()).isGreaterThanOrEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void voteSurvivesAnUnreadableCopy(int copy) throws IOException {
    store.getVotes().setVote(store.getVotes().getVote().withView(7));
    awaitWrites();
    process.crash();
    ReadFailingDisk disk = new ReadFailingDisk(dataDisk);
    disk.addBadSector(VoteFile.FILE_NAME, (long) copy * Disk.BLOCK_SIZE);

    assertThat(DiskCheck.inspectDisks(disk, proofDisk, SETTINGS).vote().view()).isEqualTo(7);
  }

  @Test
  void unreadableBaseIsDamage() throws IOException {
    process.crash();
    ReadFailingDisk disk = new ReadFailingDisk(dataDisk);
    disk.addBadSector(BaseFile.FILE_NAME, 0);

    assertThat(DiskCheck.inspectDisks(disk, proofDisk, SETTINGS).isDamaged()).isTrue();
  }

  @Test
  void proofExposesADiskThatLacksOneWrite() throws IOException {
    store.markProven();
    SimulatedDisk backup = dataDisk.createCopy();
    commitEntries(1);
    store.recordProof();
    process.crash();
    assertThat(DiskCheck.inspectDisks(dataDisk, proofDisk, SETTINGS).proven()).isTrue();
    assertThat(DiskCheck.inspectDisks(backup, proofDisk, SETTINGS).proven()).isFalse();
  }

  @Test
  void corruptDiskIsTrustedOnlyIfDataLossIsAccepted() throws IOException {
    commitEntries(40);
    process.crash();
    dataDisk.flipBit(FIRST_SEGMENT, 5L * Disk.BLOCK_SIZE);
    assertThatThrownBy(() -> LogDisks.trustDisk(dataDisk, proofDisk, false))
        .hasMessageContaining("after entry 4");
    LogDisks.trustDisk(dataDisk, proofDisk, true);
    openStore();
    assertThat(store.isProven()).isTrue();
    assertThat(log.getLastIndex()).isEqualTo(4);
  }

  @Test
  void unknownFormatVersionIsRefused() throws IOException {
    process.crash();
    Buffer content = DiskEnvelope.readFile(dataDisk, BaseFile.FILE_NAME, Disk.BLOCK_SIZE);
    content.putShort(DiskEnvelope.VERSION_OFFSET, (short) 3);
    content.putLong(0, DiskEnvelope.computeChecksum(content, 0));
    try (DiskFile file = dataDisk.open(BaseFile.FILE_NAME, Disk.Mode.WRITE)) {
      file.write(0, content.byteArray(), 0, content.capacity());
    }
    assertThatThrownBy(this::openStore).hasMessageContaining("format version 3");
  }

  @Test
  void reserveFillsTheRetentionAndBecomesSegments() throws IOException {
    process.crash();
    SegmentReserve reserve = new SegmentReserve(dataDisk);
    long fileCount = SegmentNames.listNumbers(dataDisk).size();
    while (reserve.addFile(SETTINGS)) {
      fileCount++;
    }
    assertThat(fileCount * SETTINGS.segmentBytes()).isEqualTo(SETTINGS.retentionBytes());
    try (DiskFile interrupted = dataDisk.open("log-2.reserve", Disk.Mode.WRITE)) {
      interrupted.truncate(Disk.BLOCK_SIZE);
    }

    openStore();
    int entryCount = (int) (SETTINGS.retentionBytes() / Disk.BLOCK_SIZE);
    commitEntries(entryCount);
    assertThat(dataDisk.listFiles()).noneMatch(name -> name.endsWith(".reserve"));

    reopenAfterPowerLoss();
    assertThat(log.getLastIndex()).isEqualTo(entryCount);
    assertThat(getLostRank()).isEqualTo(LogRank.NONE);
  }

  @Test
  void formatNeverOverwritesALog() {
    assertThatThrownBy(() -> LogDisks.format(dataDisk)).hasMessageContaining("already holds a log");
  }

  private LogRank getLostRank() {
    return store.getVotes().getVote().lostRank();
  }

  private void trimWithResumePoint(long baseIndex, long resumeIndex) {
    for (long index = 1; index <= 80; index++) {
      commitEntries(1);
      if (index == baseIndex || index == resumeIndex) {
        store.getSnapshots().addSnapshot(new Snapshot(index, log.getLastDigest(), new byte[0]));
      }
    }
    store.getSnapshots().trim(baseIndex);
    simulation.runFor(Duration.ofMillis(200));
  }

  private void appendEntries(int count) {
    Buffer payload = new Buffer(PAYLOAD_BYTES);
    for (int i = 0; i < count; i++) {
      random.nextBytes(payload.byteArray());
      log.appendNew(1, payload, 0, PAYLOAD_BYTES);
    }
  }

  private void commitEntries(int count) {
    for (int i = 0; i < count; i++) {
      appendEntries(1);
      awaitWrites();
      log.advanceCommitIndex(log.getLastIndex());
    }
  }

  private void awaitWrites() {
    BooleanSupplier idle = () -> log.getPendingWriteCount() == 0 && store.getVotes().isDurable();
    assertThat(simulation.runUntil(idle, Duration.ofSeconds(1))).isTrue();
  }

  private void reopenAfterPowerLoss() throws IOException {
    process.crash();
    dataDisk.losePower();
    proofDisk.erase();
    openStore();
  }

  private void openStore() throws IOException {
    process = simulation.createProcess("member");
    store = new LogStore(process, SETTINGS, dataDisk, proofDisk);
    log = store.getLog();
    process.start(
        new Agent() {
          private long lastCycleNs;

          @Override
          public int doWork(long nowNs) {
            lastCycleNs = nowNs;
            int workCount = store.doWork(nowNs);
            log.flush();
            return workCount;
          }

          @Override
          public long getNextDeadlineNs() {
            return lastCycleNs + 1_000_000;
          }
        });
  }
}
