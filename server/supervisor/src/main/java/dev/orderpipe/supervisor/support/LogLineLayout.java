package dev.orderpipe.supervisor.support;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.IThrowableProxy;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.LayoutBase;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** Time, level, class and message. Logback's pattern layout takes 30 ms to initialize. */
final class LogLineLayout extends LayoutBase<ILoggingEvent> {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("yyyy-MM-dd'T'HH:mm:ss.SSSX", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  @Override
  public String doLayout(ILoggingEvent event) {
    String loggerName = event.getLoggerName();
    IThrowableProxy failure = event.getThrowableProxy();
    return "%s %-5s %s: %s%n%s"
        .formatted(
            TIME_FORMAT.format(event.getInstant()),
            event.getLevel(),
            loggerName.substring(loggerName.lastIndexOf('.') + 1),
            event.getFormattedMessage(),
            failure == null ? "" : ThrowableProxyUtil.asString(failure));
  }
}
