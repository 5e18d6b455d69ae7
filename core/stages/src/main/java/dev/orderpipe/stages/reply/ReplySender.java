package dev.orderpipe.stages.reply;

import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Sessions;
import dev.orderpipe.protocol.control.RepliesEncoder;
import dev.orderpipe.protocol.control.ReplyNakDecoder;
import dev.orderpipe.protocol.reply.ReplyRunQueue;
import dev.orderpipe.protocol.reply.ReplyRuns;
import dev.orderpipe.protocol.transport.MessageType;
import dev.orderpipe.protocol.transport.Outbox;
import dev.orderpipe.protocol.transport.Sender;
import dev.orderpipe.protocol.transport.Transport;
import dev.orderpipe.replica.stage.Responder;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends released replies to their clients. Its progress is local, not replicated state. */
final class ReplySender implements Responder {
  private static final Logger LOG = LoggerFactory.getLogger(ReplySender.class);

  /** Bounds the work that one NAK causes. The client asks again for the rest. */
  private static final int MAX_REPLIES_PER_NAK = 2048;

  private static final int SMALL_PAYLOAD_BYTES =
      Limits.getMaxPayloadBytes(Limits.MIN_DATAGRAM_BYTES);

  private final RepliesEncoder header = new RepliesEncoder();
  private final ReplyNakDecoder nak = new ReplyNakDecoder();

  private final Transport transport;
  private final Clock clock;

  private final SessionTable sessions;
  private final AtomicLong nakCount;

  /** A superset of the IDs of the sessions with replies that were not sent. */
  private final BitSet pendingSessionIds;

  /** By session ID: the sequence number through which replies are sent only on request. */
  private final long[] sentSequences = new long[Sessions.COUNT];

  /** Where a session's latest NAK came from, which replaces the address in the log. */
  private record Route(long sessionNumber, InetSocketAddress address) {}

  private final @Nullable Route[] routes = new Route[Sessions.COUNT];

  private final BlackHoleDetector[] blackHoleDetectors = new BlackHoleDetector[Sessions.COUNT];

  private int epoch;
  private long releasedSequence;

  ReplySender(Transport transport, Environment environment, SessionTable sessions) {
    this.transport = transport;
    clock = environment.getClock();
    Arrays.setAll(blackHoleDetectors, _ -> new BlackHoleDetector());

    this.sessions = sessions;

    pendingSessionIds = sessions.getChangedSessionIds();
    nakCount = environment.getMetrics().register("reply_naks_received_total");
  }

  @Override
  public void setEpoch(int epoch) {
    this.epoch = epoch;
  }

  @Override
  public void releaseReplies(long endorsedSequence, boolean send) {
    if (endorsedSequence <= releasedSequence) {
      return;
    }
    releasedSequence = endorsedSequence;
    for (int id = findPendingId(0); id >= 0; id = findPendingId(id + 1)) {
      if (send) {
        sendPendingReplies(id);
      }
      sentSequences[id] = releasedSequence;
    }
  }

  @Override
  public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
    if (type != MessageType.REPLY_NAK || length < ReplyNakDecoder.BLOCK_LENGTH) {
      return;
    }
    nak.wrap(buffer, offset, length, ReplyNakDecoder.SCHEMA_VERSION);
    ClientSession session = sessions.findSession(nak.sessionId());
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
    resendReplies(session, nak.firstRequestNumber());
  }

  private InetSocketAddress getAddress(ClientSession session) {
    Route route = routes[session.id()];
    return route != null && route.sessionNumber() == session.number()
        ? route.address()
        : session.address();
  }

  private void resendReplies(ClientSession session, long firstNumber) {
    ReplyRunQueue runs = session.replies().getRuns();
    int startOffset = runs.findRunEndingAfter(firstNumber);
    int releasedOffset = runs.findRunAfterSequence(runs.getStartOffset(), releasedSequence);
    if (startOffset < releasedOffset) {
      long endNumber =
          ReplyRuns.getStartNumber(runs.getBuffer(), startOffset) + MAX_REPLIES_PER_NAK;
      int endOffset = Math.min(releasedOffset, runs.findRunEndingAfter(endNumber));

      blackHoleDetectors[session.id()].recordResend(
          session.number(), firstNumber, clock.getMonotonicNs());
      sendRuns(session, runs, startOffset, endOffset);
      if (endOffset == releasedOffset) {
        sentSequences[session.id()] = releasedSequence;
      }
    }
  }

  private int findPendingId(int fromId) {
    return pendingSessionIds.nextSetBit(fromId);
  }

  private void sendPendingReplies(int id) {
    ClientSession session = sessions.findSession(id);
    if (session == null) {
      pendingSessionIds.clear(id);
      return;
    }
    ReplyRunQueue runs = session.replies().getRuns();
    int startOffset = runs.findRunAfterSequence(runs.getStartOffset(), sentSequences[id]);
    int endOffset = runs.findRunAfterSequence(startOffset, releasedSequence);
    sendRuns(session, runs, startOffset, endOffset);
    pendingSessionIds.set(id, endOffset < runs.getEndOffset());
  }

  private void sendRuns(
      ClientSession session, ReplyRunQueue queue, int startOffset, int endOffset) {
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
      sendMessage(session, outbox, runs, offset, length);
      if (needsSmallDatagrams) {
        outbox.flush();
      }
      offset += length;
    }
  }

  private void sendMessage(
      ClientSession session, Outbox outbox, Buffer runs, int offset, int length) {
    int headerOffset = outbox.claim(MessageType.REPLIES, RepliesEncoder.BLOCK_LENGTH + length);
    header
        .wrap(outbox.getBuffer(), headerOffset)
        .sessionId(session.id())
        .sessionNumber(session.number())
        .epoch(epoch);
    outbox.getBuffer().putBytes(header.limit(), runs, offset, length);
  }
}
