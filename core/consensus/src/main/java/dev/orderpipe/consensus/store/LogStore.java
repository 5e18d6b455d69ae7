package dev.orderpipe.consensus.store;

import static dev.orderpipe.io.Invariants.check;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.Environment;
import dev.orderpipe.io.Metrics;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Everything that one member keeps on its disks. Polling thread only. */
public final class LogStore implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(LogStore.class);

  private final VoteStore votes;
  private final ProofFile proofFile;
  private final SegmentFilePool segments;
  private final FrameWriter writer;
  private final LocalLog log;
  private final LogSnapshotStore snapshots;
  private final DiskReader reader;
  private boolean proven;
  private boolean trusted;
  private long completedVoteRevision;
  private long lastProgressNs;

  /** Checks the disks and opens the intact part of the log. Blocking. */
  public LogStore(Environment environment, StoreSettings settings, Disk dataDisk, Disk proofDisk)
      throws IOException {
    DiskCheck found = DiskCheck.inspectDisks(dataDisk, proofDisk, settings);
    reportDiskCheck(found, environment.getMetrics());
    proven = found.proven();
    trusted = ProofFile.consumeTrust(proofDisk) && proven;
    long diskId = proven ? found.vote().diskId() : environment.getRandom().nextLong();
    VoteFile voteFile = new VoteFile(dataDisk);
    votes =
        new VoteStore(environment, voteFile, found.writeVote(voteFile, diskId, found.lostRank()));
    BaseFile base = found.repairBase(dataDisk);
    LogScan scan = found.scan();
    proofFile = new ProofFile(proofDisk);
    segments = new SegmentFilePool(environment, dataDisk, settings, scan.getEnd().segmentNumber());
    writer = new FrameWriter(environment, settings, scan, segments);
    log = new LocalLog(scan, writer, environment.getMetrics());
    snapshots = new LogSnapshotStore(environment, dataDisk, log, scan.getExtents(), base);
    reader = new DiskReader(dataDisk, scan.getExtents(), environment.getMetrics());
  }

  public LocalLog getLog() {
    return log;
  }

  public VoteStore getVotes() {
    return votes;
  }

  public LogSnapshotStore getSnapshots() {
    return snapshots;
  }

  public DiskReader getReader() {
    return reader;
  }

  /** Returns whether the disk holds everything that this member ever told its peers about. */
  public boolean isProven() {
    return proven;
  }

  /** Returns whether an operator has declared the disk current, just before this start. */
  public boolean isTrusted() {
    return trusted;
  }

  public void revokeTrust() {
    trusted = false;
  }

  public void markProven() {
    proven = true;
  }

  /** Withdraws the proof, also for later restarts, by changing the disk ID that it refers to. */
  public void revokeProof(long newDiskId) {
    proven = false;
    revokeTrust();
    Vote vote = votes.getVote();
    votes.setVote(vote.withDiskState(newDiskId, vote.durableFrameNumber(), vote.lostRank()));
  }

  /** Must precede each message that reports a new durable index or a new durable vote. */
  public void recordProof() {
    check(votes.isDurable(), "the proof refers to a durable vote");
    try {
      if (proven) {
        proofFile.write(votes.getVote(), log.getDurableFrameNumber(), log.getDurableIndex());
      }
    } catch (IOException e) {
      throw new UncheckedIOException("writing the proof record failed", e);
    }
  }

  /** Returns the last time at which a write completed or none was pending. */
  public long getLastProgressNs() {
    return lastProgressNs;
  }

  /** Accounts for completed writes, and returns their count. */
  public int doWork(long nowNs) {
    int writeCount = writer.pollCompletions(nowNs);
    boolean idle = log.getPendingWriteCount() == 0 && votes.isDurable();
    if (idle || writeCount > 0 || votes.getDurableRevision() > completedVoteRevision) {
      completedVoteRevision = votes.getDurableRevision();
      lastProgressNs = nowNs;
    }
    reader.setReadableIndex(Math.min(log.getCommitIndex(), log.getDurableIndex()));
    proofFile.restoreIfDeleted(nowNs);
    snapshots.doWork();
    segments.releaseBefore(snapshots.getFirstRequiredSegment());
    segments.doWork(nowNs, writer.getSegmentOffset());
    return writeCount;
  }

  @Override
  public void close() throws IOException {
    try (proofFile;
        segments;
        writer) {
      snapshots.close();
      votes.close();
    }
  }

  private static void reportDiskCheck(DiskCheck found, Metrics metrics) {
    LogPosition end = found.scan().getEnd();
    if (found.isDamaged()) {
      metrics.register("log_damaged_starts_total").incrementAndGet();
      LOG.warn(
          "The log is unformatted, old or corrupt after entry {} ({}, offset {})",
          end.index(),
          SegmentNames.getName(end.segmentNumber()),
          end.segmentOffset());
    } else if (found.scan().getHighestFrameNumber() > end.frameNumber()) {
      metrics.register("log_torn_writes_total").incrementAndGet();
    }
    LOG.info(
        "Opened the log at view {}, entry {}; the disk is {}",
        found.vote().view(),
        end.index(),
        found.proven() ? "proven current" : "not proven current, so both peers must answer");
  }
}
