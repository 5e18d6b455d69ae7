package dev.orderpipe.gateway.fix;

import org.apache.mina.core.filterchain.IoFilterAdapter;
import org.apache.mina.core.session.IoSession;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.MessageUtils;
import quickfix.Session;
import quickfix.field.MsgSeqNum;
import quickfix.mina.SessionConnector;

/** Bounds the messages behind a sequence gap, which QuickFIX/J would queue without limit. */
final class SequenceGapFilter extends IoFilterAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(SequenceGapFilter.class);

  /** Well above the number of messages that wait for the session's thread without a gap. */
  private static final int MAX_MESSAGES_AHEAD = 16_384;

  @Override
  public void messageReceived(NextFilter next, IoSession connection, Object message) {
    if (connection.getAttribute(SessionConnector.QF_SESSION) instanceof Session session
        && parseSequenceNumber((String) message) - session.getExpectedTargetNum()
            > MAX_MESSAGES_AHEAD) {
      LOG.warn(
          "closed {}: MsgSeqNum(34) is over {} ahead of the expected one",
          connection.getRemoteAddress(),
          MAX_MESSAGES_AHEAD);
      connection.closeNow();
    } else {
      next.messageReceived(connection, message);
    }
  }

  /** Returns 0 for a missing or invalid number, which QuickFIX/J rejects by itself. */
  private static long parseSequenceNumber(String message) {
    try {
      return Integer.parseInt(MessageUtils.getStringField(message, MsgSeqNum.FIELD));
    } catch (NumberFormatException e) {
      return 0;
    }
  }
}
