package dev.orderpipe.gateway.fix.warmup;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SideValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.gateway.fix.codec.MessageWriter;
import dev.orderpipe.gateway.fix.session.SessionContext;
import dev.orderpipe.gateway.net.ByteStream;
import dev.orderpipe.gateway.net.OutputBuffer;
import dev.orderpipe.gateway.net.PlainStream;
import dev.orderpipe.io.Clock;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/** Sends orders and cancels on one connection, and discards the reports. */
final class WarmUpClient implements Closeable {
  static final String NAME = "warm-up";

  private final ByteBuffer input = ByteBuffer.allocate(ByteStream.MIN_READ_BYTES);
  private final OutputBuffer output = new OutputBuffer();
  private final MessageWriter writer = new MessageWriter(NAME);
  private final SocketChannel channel;
  private final Clock clock;
  private long nextNumber = 1;

  WarmUpClient(int port, String password, Clock clock) throws IOException {
    this.clock = clock;
    channel = SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
    FIXMessage logon = beginMessage(FIX44MsgTypes.Logon);
    logon.addField(FIX44Tags.EncryptMethod).setInt(0);
    logon.addField(FIX44Tags.HeartBtInt).setInt(30);
    logon.addField(FIX44Tags.ResetSeqNumFlag).setBoolean(true);
    logon.addField(FIX44Tags.Password).setString(password);
    writer.finishMessage(output);
  }

  void sendRequests(int requestCount) throws IOException {
    for (int index = 0; index < requestCount; index++) {
      appendRequest(nextNumber);
    }
    ByteStream stream = new PlainStream(channel);
    output.writeTo(stream);
    stream.readBytes(input.clear());
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void appendRequest(long number) {
    boolean isCancel = number % 3 == 0;
    FIXMessage request =
        beginMessage(isCancel ? FIX44MsgTypes.OrderCancelRequest : FIX44MsgTypes.NewOrderSingle);
    request.addField(FIX44Tags.Account).setInt(1);
    request.addField(FIX44Tags.ClOrdID).setString("R".repeat((int) (number % 40)) + number);
    request.addField(FIX44Tags.Symbol).setString("BRK.B");
    request.addField(FIX44Tags.Side).setChar(number % 2 == 0 ? SideValues.Buy : SideValues.Sell);
    request.addField(FIX44Tags.OrderQty).setInt(number);
    request.addField(FIX44Tags.TransactTime).setString(writer.getSendingTime());
    if (isCancel) {
      request.addField(FIX44Tags.OrigClOrdID).setInt(number);
    } else {
      request.addField(FIX44Tags.OrdType).setChar(OrdTypeValues.Limit);
      request.addField(FIX44Tags.Price).setString("412.50");
    }
    writer.finishMessage(output);
  }

  private FIXMessage beginMessage(char type) {
    writer.setSendingTime(clock.getEpochMicros() / 1000);
    return writer.beginMessage(type, SessionContext.GATEWAY_COMP_ID, nextNumber++);
  }
}
