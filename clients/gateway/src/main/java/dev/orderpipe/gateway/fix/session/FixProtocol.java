package dev.orderpipe.gateway.fix.session;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.gateway.fix.codec.FieldException;
import dev.orderpipe.gateway.fix.codec.FramingException;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import dev.orderpipe.gateway.fix.codec.MessageReader.Status;
import dev.orderpipe.gateway.net.Endpoint;
import dev.orderpipe.gateway.net.Protocol;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One FIX connection. Its first message starts a logon, and all others go to its own session. */
final class FixProtocol implements Protocol {
  private final SessionContext context;
  private final Peer peer;
  private final Transmitter transmitter;
  private final long logonDeadlineNs;
  private @Nullable PendingLogon logon;
  private @Nullable FixSession session;

  FixProtocol(SessionContext context, Peer peer) {
    this.context = context;
    this.peer = peer;
    transmitter = new Transmitter(context, peer);
    logonDeadlineNs = context.clock.getMonotonicNs() + Endpoint.READ_TIMEOUT.toNanos();
  }

  @Override
  public void processInput(ByteBuffer input) {
    context.nowNs = context.clock.getMonotonicNs();
    if (session == null && logon != null && !isFinished()) {
      session = logon.tryOpenSession();
    }
    try {
      boolean hasInput = true;
      while (hasInput && isReading()) {
        ByteBuffer queuedMessage = session == null ? null : session.pollQueuedMessage();
        hasInput = processMessage(queuedMessage == null ? input : queuedMessage);
      }
    } catch (FramingException | FieldException e) {
      if (!tryEndInput()) {
        transmitter.logOut(String.valueOf(e.getMessage()));
      }
    }
  }

  @Override
  public boolean writeOutput() {
    return transmitter.writeOutput();
  }

  @Override
  public boolean isReading() {
    return !isFinished() && (session == null ? logon == null : session.isReading());
  }

  @Override
  public boolean isAuthenticated() {
    return session != null;
  }

  @Override
  public void checkTimers() {
    if (isFinished()) {
      return;
    }
    context.nowNs = context.clock.getMonotonicNs();
    if (session != null) {
      session.checkTimers();
    } else if (context.nowNs >= logonDeadlineNs) {
      transmitter.close("no logon within " + Endpoint.READ_TIMEOUT.toSeconds() + " s");
    } else if (logon != null) {
      transmitter.resumeInput();
    }
  }

  @Override
  public boolean isFinished() {
    return transmitter.isClosed();
  }

  @Override
  public boolean isDraining() {
    return transmitter.isDraining();
  }

  @Override
  public boolean tryEndInput() {
    return session != null && session.tryEndInput();
  }

  @Override
  public void onDisconnect(String cause) {
    transmitter.close(cause);
    transmitter.detachSession();
    if (session != null) {
      session.onDisconnect();
    }
  }

  @Override
  public void onShutdown(String cause) {
    transmitter.logOut(cause);
  }

  /** Returns false if {@code input} is incomplete. */
  private boolean processMessage(ByteBuffer input) throws FramingException {
    int start = input.position();
    Status status =
        context.reader.readMessage(input, session == null ? null : session.getVersion());
    if (status == Status.INCOMPLETE) {
      return false;
    }
    InboundMessage message = context.reader.getMessage();
    if (session != null) {
      if (status == Status.COMPLETE) {
        session.onMessage(message, input, start);
      }
    } else if (status == Status.COMPLETE) {
      // One thread has all connections of a client, so its session and its store need no lock.
      if (peer.tryMoveConnection(message.getValue(FIX44Tags.SenderCompID).toString().hashCode())) {
        input.position(start);
        return false;
      }
      logon = new PendingLogon(context, transmitter, message);
    } else {
      transmitter.logOut(
          "the first message must be a Logon with a correct BodyLength(9) and" + " CheckSum(10)");
    }
    return true;
  }
}
