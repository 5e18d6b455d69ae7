package dev.orderpipe.gateway.fix.session;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.gateway.fix.codec.FieldException;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import dev.orderpipe.gateway.fix.codec.MessageWriter;
import dev.orderpipe.gateway.fix.store.SessionStore;
import dev.orderpipe.gateway.monitoring.ClientMetrics.Metric;
import dev.orderpipe.gateway.net.Protocol;
import java.nio.ByteBuffer;

/** Answers a ResendRequest from the store, as fast as the client reads. */
final class Resend {
  /** Bounds the time that one call takes from other sessions. */
  private static final int MAX_STEPS_PER_CALL = 512;

  /** FIX replaces these by a gap fill. */
  private static final String SKIPPED_TYPES = "01245A";

  private final SessionStore.Cursor cursor = new SessionStore.Cursor();
  private final SessionContext context;
  private final SessionOutput output;
  private final Protocol.Peer peer;

  /** The numbers from this one to just below {@link #endNumber} are neither resent nor skipped. */
  private long nextNumber = Long.MAX_VALUE;

  private long endNumber;

  // The requested numbers that the store no longer had. The end is exclusive.
  private long firstLostNumber = Long.MAX_VALUE;
  private long lostEndNumber;

  Resend(SessionContext context, SessionOutput output, Protocol.Peer peer) {
    this.context = context;
    this.output = output;
    this.peer = peer;
  }

  /** Adds the numbers of {@code request} that are below {@code limitNumber}. */
  void addRange(InboundMessage request, long limitNumber) {
    long firstNumber = request.getUnsignedLong(FIX44Tags.BeginSeqNo);
    long lastNumber = request.getUnsignedLong(FIX44Tags.EndSeqNo);
    long maxNumber =
        Math.min(output.store.getNextNumber() - 1, lastNumber == 0 ? Long.MAX_VALUE : lastNumber);
    if (firstNumber < 1 || firstNumber > maxNumber) {
      throw FieldException.forIncorrectValue(FIX44Tags.BeginSeqNo, "from 1 to " + maxNumber);
    }
    if (firstNumber < nextNumber) {
      nextNumber = firstNumber;
      output.store.seekFirst(cursor);
    }
    endNumber = Math.max(endNumber, Math.min(maxNumber + 1, limitNumber));
  }

  /** Returns true when complete. Otherwise the peer will resume its protocol. */
  boolean sendMessages() {
    SessionStore store = output.store;
    if (cursor.getNumber() < store.getFirstNumber()) {
      store.seekFirst(cursor);
    }
    if (nextNumber < Math.min(store.getFirstNumber(), endNumber)) {
      firstLostNumber = Math.min(firstLostNumber, nextNumber);
      lostEndNumber = Math.min(store.getFirstNumber(), endNumber);
    }
    for (int step = 0; nextNumber < endNumber && cursor.getNumber() < endNumber; step++) {
      if (!peer.isWritable()) {
        return false;
      }
      if (step == MAX_STEPS_PER_CALL) {
        peer.resumeProtocol();
        return false;
      }
      if (cursor.getNumber() < nextNumber) {
        store.skipMessage(cursor);
      } else {
        resendMessage(cursor.getNumber(), store.readMessage(cursor, context.storedMessage));
      }
    }
    sendGapFill(endNumber);
    return true;
  }

  /** A gap fill alone would look as if it had skipped only Heartbeats. */
  void reportLoss(String logName) {
    if (firstLostNumber < lostEndNumber) {
      String text =
          "the messages with MsgSeqNum(34) %s to %s are no longer stored"
              .formatted(firstLostNumber, lostEndNumber - 1);
      output.sendNews(
          "Reports may be missing",
          text + "; resend every request that has no decision with PossResend(97)=Y");
      output.metrics.addValue(Metric.FIX_LOST_MESSAGES_TOTAL, lostEndNumber - firstLostNumber);
      context.limitLog.logEvent(logName, text);
    }
  }

  private void resendMessage(long number, ByteBuffer original) {
    if (SKIPPED_TYPES.indexOf(MessageWriter.readType(original)) < 0) {
      sendGapFill(number);
      context.updateSendingTime();
      peer.sendBytes(context.writer.encodeResend(output.addressing, original));
      output.metrics.addValue(Metric.FIX_RESENT_MESSAGES_TOTAL, 1);
      nextNumber = number + 1;
    }
  }

  private void sendGapFill(long newNumber) {
    if (nextNumber < newNumber) {
      MessageWriter gapFill =
          context.beginMessage(FIX44MsgTypes.SequenceReset, output.addressing, nextNumber);
      gapFill.addFlag(FIX44Tags.PossDupFlag);
      gapFill.addText(FIX44Tags.OrigSendingTime, context.writer.getSendingTime());
      gapFill.addFlag(FIX44Tags.GapFillFlag);
      gapFill.addNumber(FIX44Tags.NewSeqNo, newNumber);
      peer.sendBytes(gapFill.finishMessage());
      nextNumber = newNumber;
    }
  }
}
