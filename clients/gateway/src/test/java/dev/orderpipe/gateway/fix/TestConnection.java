package dev.orderpipe.gateway.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.gateway.fix.session.SessionContext;
import dev.orderpipe.gateway.net.Protocol;
import java.nio.ByteBuffer;
import quickfix.ConfigError;
import quickfix.DataDictionary;
import quickfix.Message;

/** A client's end of a connection in memory. Texts have "|" for the delimiter. */
final class TestConnection implements Protocol.Peer {
  private static final DataDictionary FIX_42_DICTIONARY = readDictionary("FIX42.xml");
  private static final DataDictionary FIX_44_DICTIONARY = readDictionary("FIX44.xml");

  /** As a socket whose client does not read, it takes no more output from this size on. */
  private static final int MAX_UNREAD_BYTES = 64 << 10;

  final Protocol protocol;
  private final ByteBuffer input = ByteBuffer.allocate(32 << 10);
  private final StringBuilder receivedText = new StringBuilder();

  TestConnection(SessionContext context) {
    protocol = context.createConnection(this);
  }

  static String frameFields(String fields) {
    return frameFields("FIX.4.4", fields);
  }

  static String frameFields(String beginString, String fields) {
    String text = "8=" + beginString + "|9=" + (fields.length() + 1) + "|" + fields + "|";
    return text + "10=%03d|".formatted(text.replace('|', '\001').chars().sum() % 256);
  }

  static String addHeader(char type, int number, String fields) {
    return "35=%c|49=desk-a|56=ORDERPIPE|34=%d|52=%s".formatted(type, number, FixFixture.NOW)
        + (fields.isEmpty() ? "" : "|" + fields);
  }

  void sendMessage(char type, int number, String fields) {
    sendFields(addHeader(type, number, fields));
  }

  void sendFields(String fields) {
    sendText(frameFields(fields));
  }

  void sendText(String text) {
    protocol.processInput(input.put(text.replace('|', '\001').getBytes(ISO_8859_1)).flip());
    input.compact();
    protocol.processInput(input.flip());
    input.compact();
    protocol.writeOutput();
  }

  void checkTimers() {
    protocol.checkTimers();
    sendText("");
  }

  /** Returns the next message, after QuickFIX/J has validated it, or null if there is none. */
  String pollMessage(boolean checksDictionary) {
    try {
      protocol.writeOutput();
      if (receivedText.isEmpty()) {
        return null;
      }
      int end = receivedText.indexOf("\00110=") + "|10=000|".length();
      String text = receivedText.substring(0, end);
      receivedText.delete(0, end);
      DataDictionary dictionary =
          text.startsWith("8=FIX.4.2") ? FIX_42_DICTIONARY : FIX_44_DICTIONARY;
      Message message = new Message(text, dictionary, true);
      if (checksDictionary) {
        dictionary.validate(message);
      }
      return text.replace('\001', '|');
    } catch (Exception e) {
      throw new AssertionError("the gateway sent an invalid message", e);
    }
  }

  String expectMessage(String... expectedFields) {
    String message = pollMessage(/* checksDictionary= */ true);
    assertThat(message).as("the next message").isNotNull();
    assertThat(message.split("\\|", -1)).contains(expectedFields);
    return message;
  }

  void expectNoMessage() {
    assertThat(pollMessage(/* checksDictionary= */ true)).isNull();
  }

  void expectLogout(String expectedText) {
    assertThat(expectMessage("35=5")).contains(expectedText);
    assertThat(protocol.isFinished()).isTrue();
  }

  @Override
  public String getAddress() {
    return "test";
  }

  @Override
  public boolean isWritable() {
    return receivedText.length() < MAX_UNREAD_BYTES;
  }

  @Override
  public void sendBytes(ByteBuffer bytes) {
    receivedText.append(ISO_8859_1.decode(bytes));
  }

  @Override
  public void resumeProtocol() {}

  private static DataDictionary readDictionary(String name) {
    try {
      return new DataDictionary(name);
    } catch (ConfigError e) {
      throw new IllegalStateException(e);
    }
  }
}
