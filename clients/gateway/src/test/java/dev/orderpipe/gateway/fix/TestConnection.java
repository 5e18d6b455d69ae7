package dev.orderpipe.gateway.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.gateway.fix.session.SessionContext;
import dev.orderpipe.gateway.net.ByteStream;
import dev.orderpipe.gateway.net.OutputBuffer;
import dev.orderpipe.gateway.net.Protocol;
import java.nio.ByteBuffer;
import quickfix.ConfigError;
import quickfix.DataDictionary;
import quickfix.Message;

/** A client's end of a connection in memory. Texts have "|" for the delimiter. */
final class TestConnection implements Protocol.Peer, ByteStream {
  private static final DataDictionary DICTIONARY = readDictionary();

  final Protocol protocol;
  private final ByteBuffer input = ByteBuffer.allocate(32 << 10);
  private final OutputBuffer output = new OutputBuffer();
  private final StringBuilder receivedText = new StringBuilder();

  TestConnection(SessionContext context) {
    protocol = context.createConnection(this);
  }

  static String frameFields(String fields) {
    String text = "8=FIX.4.4|9=" + (fields.length() + 1) + "|" + fields + "|";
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
  }

  void checkTimers() {
    protocol.checkTimers();
    sendText("");
  }

  /** Returns the next message, after QuickFIX/J has validated it, or null if there is none. */
  String pollMessage(boolean checksDictionary) {
    try {
      output.writeTo(this);
      if (receivedText.isEmpty()) {
        return null;
      }
      int end = receivedText.indexOf("\00110=") + "|10=000|".length();
      String text = receivedText.substring(0, end);
      receivedText.delete(0, end);
      Message message = new Message(text, DICTIONARY, true);
      if (checksDictionary) {
        DICTIONARY.validate(message);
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
  public OutputBuffer getOutput() {
    return output;
  }

  @Override
  public void resumeInput() {}

  @Override
  public boolean readBytes(ByteBuffer target) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean writeBytes(ByteBuffer source) {
    receivedText.append(ISO_8859_1.decode(source));
    return true;
  }

  private static DataDictionary readDictionary() {
    try {
      return new DataDictionary("FIX44.xml");
    } catch (ConfigError e) {
      throw new IllegalStateException(e);
    }
  }
}
