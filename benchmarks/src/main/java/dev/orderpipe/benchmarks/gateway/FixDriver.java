package dev.orderpipe.benchmarks.gateway;

import com.paritytrading.philadelphia.FIXConfig;
import com.paritytrading.philadelphia.FIXConnection;
import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXValue;
import com.paritytrading.philadelphia.FIXVersion;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.ExecTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrdTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SideValues;
import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.gateway.fix.session.SessionContext;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.util.function.IntConsumer;

/** One Philadelphia session, so that little of the measured time is spent in the client. */
final class FixDriver implements Driver {
  private final FIXConnection connection;
  private final FIXMessage message;
  private final IntConsumer listener;
  private boolean isLoggedOn;

  FixDriver(int port, String name, String password, IntConsumer listener) throws IOException {
    this.listener = listener;
    SocketChannel channel =
        SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
    FIXConfig config =
        FIXConfig.newBuilder()
            .setVersion(FIXVersion.FIX_4_4)
            .setSenderCompID(name)
            .setTargetCompID(SessionContext.GATEWAY_COMP_ID)
            .setFieldCapacity(512)
            .setRxBufferCapacity(1 << 16)
            .build();
    connection = new FIXConnection(channel, config, this::onMessage, System.currentTimeMillis());
    message = connection.create();
    connection.prepare(message, FIX44MsgTypes.Logon);
    message.addField(FIX44Tags.EncryptMethod).setInt(0);
    message.addField(FIX44Tags.HeartBtInt).setInt(30);
    message.addField(FIX44Tags.ResetSeqNumFlag).setBoolean(true);
    message.addField(FIX44Tags.Password).setString(password);
    connection.send(message);
    while (!isLoggedOn) {
      pollAnswers();
    }
  }

  @Override
  public void sendRequest(TestRequest request) throws IOException {
    connection.setCurrentTimeMillis(System.currentTimeMillis());
    if (request.isCancel()) {
      connection.prepare(message, FIX44MsgTypes.OrderCancelRequest);
      message.addField(FIX44Tags.OrigClOrdID).setString(request.getOrderId());
    } else {
      connection.prepare(message, FIX44MsgTypes.NewOrderSingle);
      message.addField(FIX44Tags.OrdType).setChar(OrdTypeValues.Limit);
      message.addField(FIX44Tags.Price).setString("1.00");
    }
    message.addField(FIX44Tags.Account).setInt(request.getAccount());
    message.addField(FIX44Tags.ClOrdID).setString(request.getId());
    message.addField(FIX44Tags.Symbol).setString("ACME");
    message.addField(FIX44Tags.Side).setChar(SideValues.Buy);
    message.addField(FIX44Tags.OrderQty).setInt(10);
    message.addField(FIX44Tags.TransactTime).setString(connection.getCurrentTimestamp());
    connection.send(message);
  }

  @Override
  public void pollAnswers() throws IOException {
    if (connection.receive() < 0) {
      throw new EOFException("the gateway has closed the FIX connection");
    }
  }

  @Override
  public void close() throws IOException {
    connection.close();
  }

  private void onMessage(FIXMessage report) {
    isLoggedOn |= report.getMsgType().contentEquals(FIX44MsgTypes.Logon);
    FIXValue type = report.valueOf(FIX44Tags.ExecType);
    if (type != null
        && (type.contentEquals(ExecTypeValues.New)
            || type.contentEquals(ExecTypeValues.Canceled))) {
      listener.accept(TestRequest.parseIndex(report.valueOf(FIX44Tags.ClOrdID).toString()));
    }
  }
}
