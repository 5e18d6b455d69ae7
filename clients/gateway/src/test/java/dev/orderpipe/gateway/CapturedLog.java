package dev.orderpipe.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.AppenderBase;
import org.slf4j.LoggerFactory;

/** Collects the product's log events of every level until it is closed. */
public final class CapturedLog extends AppenderBase<ILoggingEvent> implements AutoCloseable {
  private static final int FRAGMENT_LENGTH = 12;

  private final Logger logger = (Logger) LoggerFactory.getLogger("dev.orderpipe");
  private final StringBuilder text = new StringBuilder();

  public CapturedLog() {
    start();
    logger.setLevel(Level.TRACE);
    logger.setAdditive(false);
    logger.addAppender(this);
  }

  public boolean isEmpty() {
    return text.isEmpty();
  }

  /** Searches for fragments, because a mistyped {@code secret} reveals most of the right one. */
  public void checkOmitsSecret(String secret) {
    for (int end = FRAGMENT_LENGTH; end <= secret.length(); end += FRAGMENT_LENGTH) {
      assertThat(text.toString()).doesNotContain(secret.substring(end - FRAGMENT_LENGTH, end));
    }
  }

  @Override
  protected void append(ILoggingEvent event) {
    text.append(event.getFormattedMessage())
        .append(ThrowableProxyUtil.asString(event.getThrowableProxy()))
        .append('\n');
  }

  @Override
  public void close() {
    logger.detachAppender(this);
    logger.setAdditive(true);
    logger.setLevel(null);
  }
}
