package dev.orderpipe.stages.reply;

import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Role;
import dev.orderpipe.protocol.control.ReplyProgressDecoder;
import dev.orderpipe.protocol.control.ReplyProgressEncoder;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Outbox;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.replica.stage.Responder;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides when this replica sends released replies. Normally it sends all at once, and the clients
 * compare the replicas' copies. While rounds have many sessions, the replicas merge their copies
 * instead: they exchange digests, and each sends confirmed replies to its own share of the
 * sessions. A replica sends whatever is still undelivered after a timeout, so one that fails or
 * disagrees causes only that delay. See journal/reply-merging.md.
 */
final class ReplyScheduler implements Responder {
  /**
   * With fewer, three copies cost little, and they save a hop and hide every stall of a replica.
   */
  static final int MIN_MERGING_SESSION_COUNT = 32;

  /** With fewer, the digests would take more datagrams than they save. */
  static final int MIN_MERGING_RUNS_PER_BATCH = 6;

  static final long MIN_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final int TIMEOUT_PER_DELAY = 3;

  /** A delivery waits this long to share the report of the next release. */
  private static final long REPORT_DELAY_NS = TimeUnit.MICROSECONDS.toNanos(500);

  private static final long NEVER = Long.MAX_VALUE;

  private final ReplyProgressEncoder report = new ReplyProgressEncoder();
  private final ReplyProgressDecoder peerReport = new ReplyProgressDecoder();
  private final Transport transport;
  private final Clock clock;
  private final ReplySessionTable sessions;
  private final RecentBatches batches;
  private final ReplySender sender;
  private final NodeId self;
  private final AtomicLong timeoutCount;

  // By replica index, which is also the number of the share that its replica delivers.
  private final PeerProgress[] peers = new PeerProgress[NodeId.GROUP_SIZE];
  private final long[] sentSequences = new long[NodeId.GROUP_SIZE];

  private int epoch;
  private boolean ejected;
  private long releasedSequence;

  // The latest range of the own share's replies that were all sent as confirmed.
  private long deliveredStartSequence;
  private long deliveredEndSequence;

  /** The end of the last batch that timed out. A peer that is behind it is not waited for. */
  private long expiredSequence;

  private long reportDeadlineNs = NEVER;
  private long timeoutDeadlineNs = NEVER;

  ReplyScheduler(
      Transport transport,
      Environment environment,
      ReplySessionTable sessions,
      RecentBatches batches) {
    this.transport = transport;
    this.sessions = sessions;
    this.batches = batches;
    clock = environment.getClock();
    self = transport.getNode();
    sender = new ReplySender(transport, environment, sessions);
    timeoutCount = environment.getMetrics().register("reply_merge_timeouts_total");
    setEpoch(0);
  }

  @Override
  public void setEpoch(int epoch) {
    this.epoch = epoch;
    sender.setEpoch(epoch);
    Arrays.setAll(peers, _ -> new PeerProgress(batches));
  }

  @Override
  public void setEjected(boolean ejected) {
    this.ejected = ejected;
  }

  @Override
  public void releaseReplies(long endorsedSequence, boolean send) {
    if (endorsedSequence <= releasedSequence) {
      return;
    }
    releasedSequence = endorsedSequence;
    batches.recordRelease(releasedSequence, clock.getMonotonicNs());
    if (!send) {
      Arrays.fill(sentSequences, releasedSequence);
    } else if (isMerging()) {
      sendReport();
      transport.flush();
      if (ejected) {
        sendVotes(releasedSequence);
      } else {
        sender.sendToLossySessions(self.replicaIndex(), sentSequences, releasedSequence);
      }
    } else {
      sendVotes(releasedSequence);
    }
  }

  @Override
  public void onMessage(Sender source, MessageType type, Buffer buffer, int offset, int length) {
    NodeId peer = source.getNode();
    if (type == MessageType.REPLY_NAK) {
      sender.answerNak(source, buffer, offset, length, releasedSequence);
    } else if (peer != null
        && type == MessageType.REPLY_PROGRESS
        && length >= ReplyProgressDecoder.BLOCK_LENGTH) {
      peerReport.wrap(buffer, offset, length, ReplyProgressDecoder.SCHEMA_VERSION);
      if (peerReport.epoch() == epoch) {
        peers[peer.replicaIndex()].applyReport(peerReport, clock.getMonotonicNs());
      }
    }
  }

  @Override
  public int doWork(long nowNs) {
    int workCount = 0;
    timeoutDeadlineNs = NEVER;
    if (getLeastSentSequence() < releasedSequence) {
      workCount += deliverConfirmedReplies(nowNs);
      workCount += expireBatches(nowNs);
    }
    if (nowNs >= reportDeadlineNs) {
      sendReport();
      workCount++;
    }
    return workCount;
  }

  @Override
  public long getNextDeadlineNs() {
    return Math.min(reportDeadlineNs, timeoutDeadlineNs);
  }

  private boolean isMerging() {
    return batches.getMeanRunCount() >= MIN_MERGING_RUNS_PER_BATCH
        && sessions.getOpenCount() >= MIN_MERGING_SESSION_COUNT
        && batches.findReleasedBatchAt(releasedSequence) != RecentBatches.NOT_FOUND;
  }

  private int deliverConfirmedReplies(long nowNs) {
    long confirmedSequence =
        Math.max(
            getPeer(0).confirmReplies(releasedSequence),
            getPeer(1).confirmReplies(releasedSequence));
    int shareCount = 0;
    long startSequence = sentSequences[self.replicaIndex()];
    if (sendConfirmedShare(self.replicaIndex(), confirmedSequence)) {
      deliveredStartSequence =
          startSequence == deliveredEndSequence ? deliveredStartSequence : startSequence;
      deliveredEndSequence = confirmedSequence;
      reportDeadlineNs = Math.min(reportDeadlineNs, nowNs + REPORT_DELAY_NS);
      shareCount++;
    }
    for (int index = 0; index < NodeId.GROUP_SIZE - 1; index++) {
      int share = self.getPeer(index).replicaIndex();
      sentSequences[share] = peers[share].skipDeliveredReplies(sentSequences[share]);
      if (peers[share].getDeliveredEndSequence() < expiredSequence
          && sendConfirmedShare(share, confirmedSequence)) {
        shareCount++;
      }
    }
    return shareCount;
  }

  /** Sends the undelivered replies of the batches whose timeout has passed, and sets the next. */
  private int expireBatches(long nowNs) {
    // The faster peer's delay, because a slow one must not extend its own timeout.
    long delayNs = Math.min(getPeer(0).getMeanDelayNs(), getPeer(1).getMeanDelayNs());
    long timeoutNs = Math.clamp(TIMEOUT_PER_DELAY * delayNs, MIN_TIMEOUT_NS, MAX_TIMEOUT_NS);
    int batchCount = 0;
    while (getLeastSentSequence() < releasedSequence) {
      long index = batches.findReleasedBatchAfter(getLeastSentSequence());
      boolean isKept = index != RecentBatches.NOT_FOUND;
      if (isKept && nowNs < batches.getReleaseNs(index) + timeoutNs) {
        timeoutDeadlineNs = batches.getReleaseNs(index) + timeoutNs;
        break;
      }
      expiredSequence = isKept ? batches.getLastSequence(index) : releasedSequence;
      timeoutCount.incrementAndGet();
      deliverConfirmedReplies(nowNs);
      sendVotes(expiredSequence);
      batchCount++;
    }
    return batchCount;
  }

  private void sendVotes(long endSequence) {

    sender.sendToAllShares(sentSequences, endSequence);
    for (int share = 0; share < NodeId.GROUP_SIZE; share++) {
      sentSequences[share] = Math.max(sentSequences[share], endSequence);
    }
  }

  /** Returns whether the share had unsent batches through {@code endSequence}. */
  private boolean sendConfirmedShare(int share, long endSequence) {
    if (endSequence <= sentSequences[share]) {
      return false;
    }
    sender.sendConfirmedShare(share, sentSequences[share], endSequence);
    sentSequences[share] = endSequence;
    return true;
  }

  private void sendReport() {
    reportDeadlineNs = NEVER;
    long index = batches.findReleasedBatchAt(releasedSequence);
    if (index == RecentBatches.NOT_FOUND) {
      return;
    }
    Outbox outbox = transport.getGroupOutbox(Role.REPLY);
    int offset = outbox.claim(MessageType.REPLY_PROGRESS, ReplyProgressEncoder.BLOCK_LENGTH);
    report
        .wrap(outbox.getBuffer(), offset)
        .epoch(epoch)
        .releasedSequence(releasedSequence)
        .digest(batches.getDigest(index))
        .deliveredStartSequence(deliveredStartSequence)
        .deliveredEndSequence(deliveredEndSequence);
  }

  private long getLeastSentSequence() {
    return Math.min(sentSequences[0], Math.min(sentSequences[1], sentSequences[2]));
  }

  private PeerProgress getPeer(int index) {
    return peers[self.getPeer(index).replicaIndex()];
  }
}
