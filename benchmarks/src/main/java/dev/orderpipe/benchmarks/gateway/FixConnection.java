package dev.orderpipe.benchmarks.gateway;

import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;

/** The FIX session of one client, which trades on one account. */
final class FixConnection extends Connection {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS").withZone(ZoneOffset.UTC);
  private static final String CHECKSUM_TAG = "\00110=";
  private static final int TRAILER_LENGTH = CHECKSUM_TAG.length() + "000\001".length();

  private record Timestamp(long epochSecond, String text) {}

  private static volatile Timestamp timestamp = new Timestamp(0, "");

  private final String clientName;
  private long sentMessageCount;
  private long receivedMessageCount;

  FixConnection(String clientName, int account, String idPrefix, String password)
      throws IOException {
    super(GatewayProcess.FIX_PORT, account, idPrefix);
    this.clientName = clientName;
    isReady = false;
    appendText(formatMessage('A', "98=0\001108=300\001141=Y\001554=" + password));
  }

  @Override
  long getMaxUnansweredCount() {
    return Long.MAX_VALUE;
  }

  @Override
  String formatRequest(long number) {
    String fields =
        "1=" + account + "\00111=" + idPrefix + number + "\00155=ABC\00154=1\00160=" + formatNow();
    return number % 2 == 0
        ? formatMessage('D', fields + "\00138=10\00140=2\00144=12.5")
        : formatMessage('F', fields + "\00141=" + idPrefix + (number - 1));
  }

  @Override
  int findMessageEnd(String text, int start) {
    int index = text.indexOf(CHECKSUM_TAG, start);
    return index < 0 || index + TRAILER_LENGTH > text.length() ? -1 : index + TRAILER_LENGTH;
  }

  /** No run lasts until a Heartbeat is due, so a TestRequest needs no answer. */
  @Override
  Kind checkMessage(String message) {
    if (!message.contains("\00134=" + ++receivedMessageCount + "\001")) {
      throw new IllegalStateException(
          "expected MsgSeqNum " + receivedMessageCount + ": " + message);
    }
    char type = message.charAt(message.indexOf("\00135=") + "\00135=".length());
    if (type == '5') {
      throw new IllegalStateException("the gateway has sent a Logout: " + message);
    }
    if (type == 'A' || type == '0' || type == '1') {
      isReady = true;
      return Kind.NO_RESPONSE;
    }
    return message.contains("\00111=" + idPrefix + answeredCount + "\001")
            && message.contains(answeredCount % 2 == 0 ? "\001150=0\001" : "\001150=4\001")
        ? Kind.ACCEPTANCE
        : Kind.OTHER_RESPONSE;
  }

  private String formatMessage(char type, String fields) {
    String body =
        "35="
            + type
            + "\00149="
            + clientName
            + "\00156=ORDERPIPE\00134="
            + ++sentMessageCount
            + "\00152="
            + formatNow()
            + "\001"
            + fields
            + "\001";
    String text = "8=FIX.4.4\0019=" + body.length() + "\001" + body;
    int sum = 0;
    for (int index = 0; index < text.length(); index++) {
      sum += text.charAt(index);
    }
    return text + "10=" + sum % 256 / 100 + sum % 256 / 10 % 10 + sum % 256 % 10 + "\001";
  }

  private static String formatNow() {
    long epochSecond = System.currentTimeMillis() / 1000;
    Timestamp latest = timestamp;
    if (latest.epochSecond != epochSecond) {
      latest = new Timestamp(epochSecond, TIME_FORMAT.format(Instant.ofEpochSecond(epochSecond)));
      timestamp = latest;
    }
    return latest.text;
  }
}
