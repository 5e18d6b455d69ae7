package dev.orderpipe.supervisor.support;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import java.io.IOException;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class LogLineLayoutTest {
  @Test
  void formatsOneLineAndThenTheStackTrace() {
    LoggingEvent event = new LoggingEvent();
    event.setInstant(Instant.parse("2027-01-08T09:30:00Z"));
    event.setLevel(Level.WARN);
    event.setLoggerName("dev.orderpipe.node.Node");
    event.setMessage("1% loss");
    String line = "2027-01-08T09:30:00.000Z WARN  Node: 1% loss\n";
    assertThat(new LogLineLayout().doLayout(event)).isEqualTo(line);

    event.setThrowableProxy(new ThrowableProxy(new IOException("no space")));
    assertThat(new LogLineLayout().doLayout(event))
        .startsWith(line + "java.io.IOException: no space\n\tat ")
        .endsWith("\n");
  }
}
