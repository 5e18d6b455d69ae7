package dev.orderpipe.gateway.fix;

import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.Log;
import quickfix.SessionID;

/** Logs a session's events without its traffic, and masks passwords in quoted messages. */
record SessionLog(SessionID sessionId) implements Log {
  private static final Logger LOG = LoggerFactory.getLogger(SessionLog.class);
  private static final Pattern PASSWORD = Pattern.compile("(\\x01(?:554|925)=)[^\\x01]*");
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cntrl}");

  static String sanitizeText(String text) {
    return CONTROL_CHARACTER.matcher(PASSWORD.matcher(text).replaceAll("$1***")).replaceAll("|");
  }

  @Override
  public void onEvent(String text) {
    LOG.info("{}: {}", sessionId.getTargetCompID(), sanitizeText(text));
  }

  @Override
  public void onErrorEvent(String text) {
    LOG.warn("{}: {}", sessionId.getTargetCompID(), sanitizeText(text));
  }

  @Override
  public void onIncoming(String message) {}

  @Override
  public void onOutgoing(String message) {}

  @Override
  public void clear() {}
}
