package dev.orderpipe.systemtests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.systemtests.GatewayFixture.Credentials;
import dev.orderpipe.systemtests.GatewayFixture.GatewayProcess;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;

/** A FIX client without an engine, for what an engine never sends. "|" is the delimiter. */
final class RawFixClient implements AutoCloseable {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS").withZone(ZoneOffset.UTC);

  private final Socket socket;
  private final InputStream input;
  private final String name;
  private int nextNumber = 1;
  private int testRequestCount;

  RawFixClient(GatewayProcess gateway, String name) throws IOException {
    this.name = name;
    socket = new Socket(InetAddress.getLoopbackAddress(), gateway.fixPort());
    socket.setSoTimeout((int) CommandProcess.TIMEOUT.toMillis());
    input = new BufferedInputStream(socket.getInputStream());
  }

  static RawFixClient logOn(GatewayProcess gateway, Credentials credentials) throws IOException {
    RawFixClient client = new RawFixClient(gateway, credentials.name());
    client.sendText(client.formatLogon(credentials.password()));
    assertThat(client.readMessage()).contains("|35=A|", "|34=1|");
    return client;
  }

  static String formatNow() {
    return TIME_FORMAT.format(Instant.now());
  }

  static String frameFields(String fields) {
    String text = "8=FIX.4.4|9=" + (fields.length() + 1) + "|" + fields + "|";
    return text + "10=%03d|".formatted(text.replace('|', '\001').chars().sum() % 256);
  }

  String formatLogon(String password) {
    return formatMessage('A', "98=0|108=30|141=Y|554=" + password);
  }

  String formatOrder(int account, String id) {
    return formatMessage(
        'D', "1=%d|11=%s|55=X|54=1|38=1|40=2|44=1|60=%s".formatted(account, id, formatNow()));
  }

  String formatMessage(char type, String fields) {
    return frameFields(
        "35=%c|49=%s|56=ORDERPIPE|34=%d|52=%s|%s"
            .formatted(type, name, nextNumber++, formatNow(), fields));
  }

  void sendText(String text) throws IOException {
    socket.getOutputStream().write(text.replace('|', '\001').getBytes(ISO_8859_1));
  }

  /** Answers TestRequests. Returns the next other message, or "" at the end of the stream. */
  String readMessage() throws IOException {
    String message = readAnyMessage();
    while (message.contains("|35=1|")) {
      testRequestCount++;
      sendText(formatMessage('0', message.replaceAll(".*\\|(112=[^|]*).*", "$1")));
      message = readAnyMessage();
    }
    return message;
  }

  int getTestRequestCount() {
    return testRequestCount;
  }

  private String readAnyMessage() throws IOException {
    StringBuilder text = new StringBuilder();
    for (int character = input.read(); character >= 0; character = input.read()) {
      text.append(character == 1 ? '|' : (char) character);
      if (character == 1 && text.indexOf("|10=") >= 0) {
        break;
      }
    }
    return text.toString();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
