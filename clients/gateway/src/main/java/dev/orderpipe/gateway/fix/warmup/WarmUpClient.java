package dev.orderpipe.gateway.fix.warmup;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SideValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.gateway.fix.codec.FixVersion;
import dev.orderpipe.gateway.fix.codec.MessageWriter;
import dev.orderpipe.gateway.fix.codec.MessageWriter.Addressing;
import dev.orderpipe.gateway.fix.session.SessionContext;
import dev.orderpipe.io.Clock;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/** Sends orders and cancels on one connection, and discards the reports. */
final class WarmUpClient implements Closeable {
  static final String NAME = "warm-up";

  private static final int BUFFER_BYTES = 16 << 10;
  private static final Addressing ADDRESSING =
      new Addressing(FixVersion.FIX_4_4, NAME, SessionContext.GATEWAY_COMP_ID);

  private final ByteBuffer input = ByteBuffer.allocate(BUFFER_BYTES);
  private final ByteBuffer output = ByteBuffer.allocate(BUFFER_BYTES);
  private final MessageWriter writer = new MessageWriter();
  private final SocketChannel channel;
  private final Clock clock;
  private long nextNumber = 1;

  WarmUpClient(int port, String password, Clock clock) throws IOException {
    this.clock = clock;
    channel = SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
    MessageWriter logon = beginMessage(FIX44MsgTypes.Logon);
    logon.addNumber(FIX44Tags.EncryptMethod, 0);
    logon.addNumber(FIX44Tags.HeartBtInt, 30);
    logon.addFlag(FIX44Tags.ResetSeqNumFlag);
    logon.addText(FIX44Tags.Password, password);
    output.put(writer.finishMessage());
  }

  void sendRequests(int requestCount) throws IOException {
    for (int index = 0; index < requestCount && output.position() < BUFFER_BYTES / 2; index++) {
      appendRequest(nextNumber);
    }
    channel.write(output.flip());
    output.compact();
    if (channel.read(input.clear()) < 0) {
      throw new EOFException("the warm-up session has ended");
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void appendRequest(long number) {
    boolean isCancel = number % 3 == 0;
    MessageWriter request =
        beginMessage(isCancel ? FIX44MsgTypes.OrderCancelRequest : FIX44MsgTypes.NewOrderSingle);
    request.addNumber(FIX44Tags.Account, 1);
    request.addText(FIX44Tags.ClOrdID, "R".repeat((int) (number % 40)) + number);
    request.addText(FIX44Tags.Symbol, "BRK.B");
    request.addCharacter(FIX44Tags.Side, number % 2 == 0 ? SideValues.Buy : SideValues.Sell);
    request.addNumber(FIX44Tags.OrderQty, number);
    request.addText(FIX44Tags.TransactTime, writer.getSendingTime());
    if (isCancel) {
      request.addNumber(FIX44Tags.OrigClOrdID, number);
    } else {
      request.addCharacter(FIX44Tags.OrdType, OrdTypeValues.Limit);
      request.addText(FIX44Tags.Price, "412.50");
    }
    output.put(writer.finishMessage());
  }

  private MessageWriter beginMessage(char type) {
    writer.setSendingTime(clock.getEpochMicros() / 1000);
    return writer.beginMessage(type, ADDRESSING, nextNumber++);
  }
}
