package dev.orderpipe.stages.reply;

import dev.orderpipe.io.Clock;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Flags;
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
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Sends confirmed replies to their clients. Its progress is local, not replicated state. */
final class ReplySender implements Responder {
  /** Bounds the work that one NAK causes. The client asks again for the rest. */
  private static final int MAX_REPLIES_PER_NAK = 2048;

  private static final int MAX_WITHHELD_BYTES = 1000;
  private static final long MAX_WITHHOLDING_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private final RepliesEncoder header = new RepliesEncoder();
  private final ReplyNakDecoder nak = new ReplyNakDecoder();
  private final StandbyPolicy standby = new StandbyPolicy();
  private final Transport transport;
  private final int slot;
  private final Clock clock;
  private final SessionTable sessions;
  private final AtomicLong nakCount;

  /** A superset of the IDs of the sessions with replies that were not sent. */
  private final BitSet pendingSessionIds;

  /** By session ID: the sequence number through which replies are sent only on request. */
  private final long[] sentSequences = new long[Sessions.COUNT];

  /** By session ID: the request number after the last reply that was sent. */
  private final long[] sentEndNumbers = new long[Sessions.COUNT];

  private final BitSet withholdingSessionIds = new BitSet(Sessions.COUNT);
  private long withholdingDeadlineNs = Long.MAX_VALUE;
  private long releasedSequence;

  ReplySender(Transport transport, int slot, Environment environment, SessionTable sessions) {
    this.transport = transport;
    this.slot = slot;
    this.sessions = sessions;
    clock = environment.getClock();
    pendingSessionIds = sessions.getChangedSessionIds();
    nakCount = environment.getMetrics().register("reply_naks_received_total");
  }

  @Override
  public void releaseReplies(long confirmedSequence, boolean send) {
    if (confirmedSequence <= releasedSequence) {
      return;
    }
    releasedSequence = confirmedSequence;
    if (send) {
      standby.recordPrimarySends(sendPrimaryCopies(), clock.getMonotonicNs());
      // These leave last, because their clients usually do not need them.
      sendStandbyCopies();
    } else {
      for (int id = findPendingId(0); id >= 0; id = findPendingId(id + 1)) {
        sentSequences[id] = releasedSequence;
      }
    }
  }

  private int sendPrimaryCopies() {
    int sendCount = 0;
    for (int id = findPendingId(0); id >= 0; id = findPendingId(id + 1)) {
      if (Sessions.getStandbySlot(id) != slot && sendPendingReplies(id, /* withhold= */ false)) {
        sendCount++;
      }
    }
    return sendCount;
  }

  private void sendStandbyCopies() {
    for (int id = findPendingId(0); id >= 0; id = findPendingId(id + 1)) {
      if (Sessions.getStandbySlot(id) == slot && sendPendingReplies(id, standby.isWithheld(id))) {
        standby.recordStandbySend(id);
      }
    }
  }

  @Override
  public int doWork(long nowNs) {
    if (nowNs < withholdingDeadlineNs) {
      return 0;
    }
    for (int id = withholdingSessionIds.nextSetBit(0);
        id >= 0;
        id = withholdingSessionIds.nextSetBit(id + 1)) {
      ClientSession session = sessions.findSession(id);
      if (session != null) {
        sendWithheldRuns(session);
      }
    }
    withholdingSessionIds.clear();
    withholdingDeadlineNs = Long.MAX_VALUE;
    return 1;
  }

  @Override
  public long getNextDeadlineNs() {
    return withholdingDeadlineNs;
  }

  @Override
  public void onMessage(Sender sender, MessageType type, Buffer buffer, int offset, int length) {
    if (type != MessageType.REPLY_NAK || length != ReplyNakDecoder.BLOCK_LENGTH) {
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
    standby.recordNak(session.id(), nak.firstRequestNumber() <= sentEndNumbers[session.id()]);
    resendReplies(session, nak.firstRequestNumber());
  }

  private void resendReplies(ClientSession session, long firstNumber) {
    ReplyRunQueue runs = session.replies().getRuns();
    int startOffset = runs.findRunEndingAfter(firstNumber);
    int releasedOffset = runs.findRunAfterSequence(runs.getStartOffset(), releasedSequence);
    if (startOffset < releasedOffset) {
      long endNumber =
          ReplyRuns.getStartNumber(runs.getBuffer(), startOffset) + MAX_REPLIES_PER_NAK;
      int endOffset = Math.min(releasedOffset, runs.findRunEndingAfter(endNumber));
      sendWithheldRuns(session);
      sendRuns(session, runs, startOffset, endOffset);
      if (endOffset == releasedOffset) {
        sentSequences[session.id()] = releasedSequence;
      }
    }
  }

  private int findPendingId(int fromId) {
    return pendingSessionIds.nextSetBit(fromId);
  }

  /** Returns whether session {@code id} had released replies that were not yet sent. */
  private boolean sendPendingReplies(int id, boolean withhold) {
    ClientSession session = sessions.findSession(id);
    if (session == null) {
      pendingSessionIds.clear(id);
      return false;
    }
    ReplyRunQueue runs = session.replies().getRuns();
    int startOffset = runs.findRunAfterSequence(runs.getStartOffset(), sentSequences[id]);
    int endOffset = runs.findRunAfterSequence(startOffset, releasedSequence);
    if (withhold && endOffset - startOffset <= MAX_WITHHELD_BYTES) {
      withholdRuns(session, startOffset, endOffset);
    } else {
      sendWithheldRuns(session);
      sendRuns(session, runs, startOffset, endOffset);
    }
    sentSequences[id] = releasedSequence;
    pendingSessionIds.set(id, endOffset < runs.getEndOffset());
    return startOffset < endOffset;
  }

  private void withholdRuns(ClientSession session, int startOffset, int endOffset) {
    ReplyRunQueue withheld = session.withheldRuns();
    if (withheld.getByteCount() + endOffset - startOffset > MAX_WITHHELD_BYTES) {
      sendWithheldRuns(session);
    }
    Buffer runs = session.replies().getRuns().getBuffer();
    for (int offset = startOffset;
        offset < endOffset;
        offset += ReplyRuns.getLength(runs, offset)) {
      withheld.putRun(runs, offset);
    }
    if (withholdingSessionIds.isEmpty()) {
      withholdingDeadlineNs = clock.getMonotonicNs() + MAX_WITHHOLDING_NS;
    }
    withholdingSessionIds.set(session.id());
  }

  private void sendWithheldRuns(ClientSession session) {
    ReplyRunQueue withheld = session.withheldRuns();
    sendRuns(session, withheld, withheld.getStartOffset(), withheld.getEndOffset());
    withheld.clear();
  }

  private void sendRuns(
      ClientSession session, ReplyRunQueue queue, int startOffset, int endOffset) {
    Buffer runs = queue.getBuffer();
    int maxLength = transport.getMaxGatewayMessageLength() - RepliesEncoder.BLOCK_LENGTH;
    for (int offset = startOffset; offset < endOffset; ) {
      int length = 0;
      while (offset + length < endOffset
          && length + ReplyRuns.getLength(runs, offset + length) <= maxLength) {
        sentEndNumbers[session.id()] = ReplyRuns.getEndNumber(runs, offset + length);
        length += ReplyRuns.getLength(runs, offset + length);
      }
      sendMessage(session, runs, offset, length);
      offset += length;
    }
  }

  private void sendMessage(ClientSession session, Buffer runs, int offset, int length) {
    Outbox outbox =
        transport.getClientOutbox(Sessions.getPrincipal(session.id()), session.address());
    int headerOffset = outbox.claim(MessageType.REPLIES, RepliesEncoder.BLOCK_LENGTH + length);
    header
        .wrap(outbox.getBuffer(), headerOffset)
        .sessionId(session.id())
        .sessionNumber(session.number())
        .withholding(Flags.encode(standby.mayGroupWithhold()));
    outbox.getBuffer().putBytes(header.limit(), runs, offset, length);
  }
}
