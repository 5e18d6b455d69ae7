package dev.orderpipe.consensus.store;

import dev.orderpipe.io.Disk;
import dev.orderpipe.io.DiskFile;
import dev.orderpipe.protocol.Limits;
import java.io.IOException;

/** The operator's commands on the disks of a stopped member. Blocking. */
public final class LogDisks {
  /** The file that formatting writes last. */
  public static final String LAST_FILE_NAME = VoteFile.FILE_NAME;

  private LogDisks() {}

  /** Returns whether {@code dataDisk} holds any file of a log, intact or not. */
  static boolean isFormatted(Disk dataDisk) throws IOException {
    return dataDisk.listFiles().contains(VoteFile.FILE_NAME)
        || !SegmentNames.listNumbers(dataDisk).isEmpty();
  }

  /**
   * Creates an empty log. It writes no proof, because the disk may replace one that held
   * acknowledged entries: the first start of a cluster needs all three members.
   */
  public static void format(Disk dataDisk) throws IOException {
    createLog(dataDisk, LogBase.createInitial(dataDisk));
  }

  /** Like {@link #format}, with a log that continues {@code snapshot}. */
  public static void formatAfter(Disk dataDisk, Snapshot snapshot) throws IOException {
    createLog(
        dataDisk,
        new LogBase(snapshot, LogBase.createInitial(dataDisk).start().restartAfter(snapshot, 0)));
  }

  private static void createLog(Disk dataDisk, LogBase base) throws IOException {
    if (isFormatted(dataDisk)) {
      throw new IOException("the data directory already holds a log");
    }
    new BaseFile(base).write(dataDisk);
    try (VoteFile file = new VoteFile(dataDisk)) {
      file.write(Vote.INITIAL);
    }
  }

  /**
   * Records the operator's statement that {@code dataDisk} is current, so that the member votes
   * without having heard from both peers, or from current witnesses.
   *
   * @param acceptDataLoss also trust a disk that is known to be empty, old or corrupt
   */
  public static void trustDisk(Disk dataDisk, Disk proofDisk, boolean acceptDataLoss)
      throws IOException {
    StoreSettings settings =
        StoreSettings.createDefault(Limits.getMaxPayloadBytes(Limits.MAX_DATAGRAM_BYTES));
    DiskCheck found = DiskCheck.inspectDisks(dataDisk, proofDisk, settings);
    if (found.isDamaged() && !acceptDataLoss) {
      throw new IOException(
          "the log is unformatted, old or corrupt, and may lack acknowledged entries after entry "
              + found.scan().getEnd().index());
    }
    try (VoteFile voteFile = new VoteFile(dataDisk);
        ProofFile proofFile = new ProofFile(proofDisk)) {
      found.repairBase(dataDisk);
      LogPosition end = found.scan().getEnd();
      if (found.isDamaged()) {
        discardAfter(dataDisk, end);
      }
      Vote vote = found.writeVote(voteFile, found.vote().diskId(), LogRank.NONE);
      proofFile.write(vote, end.frameNumber(), end.index());
      ProofFile.writeTrust(proofDisk);
    }
  }

  private static void discardAfter(Disk disk, LogPosition end) throws IOException {
    for (long number : SegmentNames.listNumbers(disk).tailSet(end.segmentNumber(), false)) {
      disk.delete(SegmentNames.getName(number));
    }
    try (DiskFile file = disk.open(SegmentNames.getName(end.segmentNumber()), Disk.Mode.WRITE)) {
      file.truncate(Math.min(file.getLength(), end.segmentOffset()));
    }
  }
}
