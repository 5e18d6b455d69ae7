package dev.orderpipe.stages.reply;

import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.control.RepliesEncoder;
import dev.orderpipe.protocol.control.ReplyNakDecoder;
import dev.orderpipe.protocol.reply.ReplyRunQueue;
import dev.orderpipe.protocol.reply.ReplyRuns;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Outbox;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.protocol.transport.Transport;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends replies to their clients. Its progress is local, not replicated state. A session belongs to
 * the share whose number is its ID modulo 3; see {@link ReplyScheduler}.
 */
final class ReplySender {
  private static final Logger LOG = LoggerFactory.getLogger(ReplySender.class);

  /** Bounds the work that one NAK causes. The client asks again for the rest. */
  private static final int MAX_REPLIES_PER_NAK = 2048;

  /** How long a session that has missed a reply gets a copy from every replica. */
  private static final long LOSSY_DURATION_NS = TimeUnit.SECONDS.toNanos(10);

  private static final int SMALL_PAYLOAD_BYTES =
      Limits.getMaxPayloadBytes(Limits.MIN_DATAGRAM_BYTES);

  private final RepliesEncoder header = new RepliesEncoder();
  private final ReplyNakDecoder nak = new ReplyNakDecoder();

  private final Transport transport;
  private final Clock clock;

  private final ReplySessionTable sessions;
  private final AtomicLong nakCount;

  /** A superset of the IDs of the sessions with replies that were not sent. */
  private final BitSet pendingSessionIds;

  /** By session ID: the end of the last transmission, which can be ahead of its share's. */
  private final long[] sentSequences = new long[Sessions.COUNT];

  private final BitSet lossySessionIds = new BitSet(Sessions.COUNT);
  private final long[] lossyEndTimesNs = new long[Sessions.COUNT];

  /** Where a session's latest NAK came from, which replaces the address in the log. */
  private record Route(long sessionNumber, InetSocketAddress address) {}

  private final @Nullable Route[] routes = new Route[Sessions.COUNT];

  private final BlackHoleDetector[] blackHoleDetectors = new BlackHoleDetector[Sessions.COUNT];

  private int epoch;

  ReplySender(Transport transport, Environment environment, ReplySessionTable sessions) {
    this.transport = transport;
    clock = environment.getClock();
    Arrays.setAll(blackHoleDetectors, _ -> new BlackHoleDetector());

    this.sessions = sessions;

    pendingSessionIds = sessions.getChangedSessionIds();
    nakCount = environment.getMetrics().register("reply_naks_received_total");
  }

  void setEpoch(int epoch) {
    this.epoch = epoch;
  }

  /** Sends votes through {@code endSequence}, after each share's {@code shareSequences}. */
  void sendToAllShares(long[] shareSequences, long endSequence) {
    for (int id = findPendingId(0); id >= 0; id = findPendingId(id + 1)) {
      sendPendingReplies(id, shareSequences[getShare(id)], endSequence, /* confirmed= */ false);
    }
  }

  /** Like {@link #sendToAllShares}, for the lossy sessions outside {@code ownShare}. */
  void sendToLossySessions(int ownShare, long[] shareSequences, long endSequence) {
    long nowNs = clock.getMonotonicNs();
    for (int id = lossySessionIds.nextSetBit(0); id >= 0; id = lossySessionIds.nextSetBit(id + 1)) {
      if (nowNs >= lossyEndTimesNs[id]) {
        lossySessionIds.clear(id);
      } else if (getShare(id) != ownShare && pendingSessionIds.get(id)) {
        sendPendingReplies(id, shareSequences[getShare(id)], endSequence, /* confirmed= */ false);
      }
    }
  }

  void sendConfirmedShare(int share, long startSequence, long endSequence) {
    for (int id = findPendingId(0); id >= 0; id = findPendingId(id + 1)) {
      if (getShare(id) == share) {
        sendPendingReplies(id, startSequence, endSequence, /* confirmed= */ true);
      }
    }
  }

  void answerNak(Sender sender, Buffer buffer, int offset, int length, long releasedSequence) {
    if (length < ReplyNakDecoder.BLOCK_LENGTH) {
      return;
    }
    nak.wrap(buffer, offset, length, ReplyNakDecoder.SCHEMA_VERSION);
    ReplySession session = sessions.findSession(nak.sessionId());
    if (session == null
        || session.number() != nak.sessionNumber()
        || Sessions.getPrincipal(session.id()) != sender.getPrincipal()) {
      return;
    }
    nakCount.incrementAndGet();
    if (!sender.getAddress().equals(getAddress(session))) {
      LOG.info("Replies of session {} now go to {}", session.id(), sender.getAddress());
      routes[session.id()] = new Route(session.number(), sender.getAddress());
    }
    resendReplies(session, nak.firstRequestNumber(), releasedSequence);
  }

  private InetSocketAddress getAddress(ReplySession session) {
    Route route = routes[session.id()];
    return route != null && route.sessionNumber() == session.number()
        ? route.address()
        : session.address();
  }

  private void resendReplies(ReplySession session, long firstNumber, long releasedSequence) {
    ReplyRunQueue runs = session.replies().getRuns();
    int startOffset = runs.findRunEndingAfter(firstNumber);
    int releasedOffset = runs.findRunAfterSequence(runs.getStartOffset(), releasedSequence);
    if (startOffset < releasedOffset) {
      long endNumber =
          ReplyRuns.getStartNumber(runs.getBuffer(), startOffset) + MAX_REPLIES_PER_NAK;
      int endOffset = Math.min(releasedOffset, runs.findRunEndingAfter(endNumber));

      blackHoleDetectors[session.id()].recordResend(
          session.number(), firstNumber, clock.getMonotonicNs());
      sendRuns(session, runs, startOffset, endOffset, /* confirmed= */ false);
      lossySessionIds.set(session.id());
      lossyEndTimesNs[session.id()] = clock.getMonotonicNs() + LOSSY_DURATION_NS;
    }
  }

  private static int getShare(int sessionId) {
    return sessionId % NodeId.GROUP_SIZE;
  }

  private int findPendingId(int fromId) {
    return pendingSessionIds.nextSetBit(fromId);
  }

  private void sendPendingReplies(int id, long startSequence, long endSequence, boolean confirmed) {
    ReplySession session = sessions.findSession(id);
    if (session == null) {
      pendingSessionIds.clear(id);
      return;
    }
    ReplyRunQueue runs = session.replies().getRuns();
    int startOffset =
        runs.findRunAfterSequence(
            runs.getStartOffset(), Math.max(startSequence, sentSequences[id]));
    int endOffset = runs.findRunAfterSequence(startOffset, endSequence);
    sendRuns(session, runs, startOffset, endOffset, confirmed);
    sentSequences[id] = Math.max(sentSequences[id], endSequence);
    pendingSessionIds.set(id, endOffset < runs.getEndOffset());
  }

  private void sendRuns(
      ReplySession session,
      ReplyRunQueue queue,
      int startOffset,
      int endOffset,
      boolean confirmed) {
    Buffer runs = queue.getBuffer();
    boolean needsSmallDatagrams = blackHoleDetectors[session.id()].needsSmallDatagrams(clock);
    int maxLength =
        needsSmallDatagrams
            ? SMALL_PAYLOAD_BYTES
            : transport.getMaxGatewayMessageLength() - RepliesEncoder.BLOCK_LENGTH;
    for (int offset = startOffset; offset < endOffset; ) {
      int length = 0;
      while (offset + length < endOffset
          && length + ReplyRuns.getLength(runs, offset + length) <= maxLength) {

        length += ReplyRuns.getLength(runs, offset + length);
      }
      Outbox outbox =
          transport.getClientOutbox(Sessions.getPrincipal(session.id()), getAddress(session));
      if (needsSmallDatagrams) {
        outbox.flush();
      }
      sendMessage(session, outbox, runs, offset, length, confirmed);
      if (needsSmallDatagrams) {
        outbox.flush();
      }
      offset += length;
    }
  }

  private void sendMessage(
      ReplySession session, Outbox outbox, Buffer runs, int offset, int length, boolean confirmed) {
    int headerOffset = outbox.claim(MessageType.REPLIES, RepliesEncoder.BLOCK_LENGTH + length);
    header
        .wrap(outbox.getBuffer(), headerOffset)
        .sessionId(session.id())
        .sessionNumber(session.number())
        .epoch(epoch)
        .confirmed(Flags.encode(confirmed))
        .mapVersion(sessions.getMapVersion());
    outbox.getBuffer().putBytes(header.limit(), runs, offset, length);
  }
}
