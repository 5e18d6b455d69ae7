package dev.orderpipe.consensus.store;

import dev.orderpipe.io.Disk;
import java.io.IOException;

/**
 * What a member finds on its disks at start-up.
 *
 * @param lostRank an upper bound of the log that the disk is known to have lost, if any
 * @param proven whether the disk holds everything that the member ever told its peers about
 */
record DiskCheck(Vote vote, BaseFile baseFile, LogScan scan, LogRank lostRank, boolean proven) {
  /** Blocking; changes nothing on the disks. */
  static DiskCheck inspectDisks(Disk dataDisk, Disk proofDisk, StoreSettings settings)
      throws IOException {
    Vote storedVote = VoteFile.read(dataDisk);
    BaseFile storedBase = BaseFile.read(dataDisk);
    Vote vote = storedVote == null ? Vote.INITIAL : storedVote;
    BaseFile base = storedBase == null ? new BaseFile(LogBase.createInitial(dataDisk)) : storedBase;
    LogScan scan = new LogScan(dataDisk, settings, base);
    LogRank lostRank =
        storedVote == null || storedBase == null ? LogRank.UNKNOWN : scan.getLostRank(vote);
    if (vote.lostRank().isAbove(lostRank)) {
      lostRank = vote.lostRank();
    }
    ProofFile.Proof proof = ProofFile.read(proofDisk);
    if (proof == null) {
      return new DiskCheck(vote, base, scan, lostRank, false);
    }
    boolean proven = lostRank.equals(LogRank.NONE) && proof.isSatisfiedBy(vote, scan.getEnd());
    return new DiskCheck(vote, base, scan, proven ? LogRank.NONE : proof.rank(), proven);
  }

  boolean isDamaged() {
    return !lostRank.equals(LogRank.NONE);
  }

  /**
   * Makes the intact part of the log durable and records {@code newLostRank}. Only then may the
   * evidence of the damage be overwritten.
   */
  Vote writeVote(VoteFile file, long diskId, LogRank newLostRank) throws IOException {
    scan.syncLastSegments(StoreSettings.MAX_WRITES_IN_FLIGHT);
    Vote newVote = vote.withDiskState(diskId, scan.getEnd().frameNumber(), newLostRank);
    file.write(newVote);
    return newVote;
  }

  /** Returns a durable base from which the intact frames lead to the end of the log. */
  BaseFile repairBase(Disk dataDisk) throws IOException {
    if (!isDamaged()) {
      return baseFile;
    }
    BaseFile repaired = baseFile;
    Snapshot snapshot = baseFile.resumePoint().snapshot();
    if (scan.getEnd().index() < snapshot.getIndex()) {
      scan.restartAfter(snapshot);
      repaired = new BaseFile(new LogBase(snapshot, scan.getEnd()));
    }
    repaired.write(dataDisk);
    return repaired;
  }
}
