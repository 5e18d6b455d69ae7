package dev.orderpipe.gateway.fix;

import dev.orderpipe.gateway.net.Endpoint;
import org.apache.mina.core.buffer.IoBuffer;
import org.apache.mina.core.filterchain.IoFilterAdapter;
import org.apache.mina.core.filterchain.IoFilterChain;
import org.apache.mina.core.session.IoSession;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.mina.message.FIXProtocolCodecFactory;

/** Closes a connection that sends an oversized message, which the decoder would buffer whole. */
final class MessageSizeFilter extends IoFilterAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(MessageSizeFilter.class);

  /** Received bytes that belong to no decoded message: an incomplete one, or garbage. */
  private long undecodedBytes;

  private MessageSizeFilter() {}

  /** Adds one instance on both sides of the decoder, so that it sees its input and its output. */
  static void addToChain(IoFilterChain chain) {
    MessageSizeFilter filter = new MessageSizeFilter();
    chain.addBefore(FIXProtocolCodecFactory.FILTER_NAME, "received-size", filter);
    chain.addAfter(FIXProtocolCodecFactory.FILTER_NAME, "decoded-size", filter);
  }

  @Override
  public void messageReceived(NextFilter next, IoSession connection, Object message) {
    if (message instanceof String decoded) {
      undecodedBytes -= decoded.length();
      closeIfOversized(connection, decoded.length());
      if (!connection.isClosing()) {
        next.messageReceived(connection, decoded);
      }
    } else {
      undecodedBytes += ((IoBuffer) message).remaining();
      next.messageReceived(connection, message);
      closeIfOversized(connection, undecodedBytes);
    }
  }

  private static void closeIfOversized(IoSession connection, long length) {
    if (length > Endpoint.MAX_MESSAGE_BYTES) {
      LOG.warn(
          "closed {}: a message exceeds {} bytes",
          connection.getRemoteAddress(),
          Endpoint.MAX_MESSAGE_BYTES);
      connection.closeNow();
    }
  }
}
