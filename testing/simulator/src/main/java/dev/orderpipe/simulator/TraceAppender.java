package dev.orderpipe.simulator;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import dev.orderpipe.simulatedio.Simulation;
import java.util.Locale;
import org.slf4j.LoggerFactory;

/** Prints the log lines of all simulated processes, with simulated time and process name. */
final class TraceAppender extends AppenderBase<ILoggingEvent> {
  private final Simulation simulation;

  private TraceAppender(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Logging is global, so {@code simulation} must be the only one in this JVM. */
  static void startTrace(Simulation simulation) {
    Logger root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    TraceAppender appender = new TraceAppender(simulation);
    appender.start();
    root.addAppender(appender);
    root.setLevel(Level.DEBUG);
  }

  @Override
  protected void append(ILoggingEvent event) {
    System.out.printf(
        Locale.ROOT,
        "%10.6f %-14s %s%n",
        simulation.getNowNs() / 1e9,
        simulation.getCurrentProcessName(),
        event.getFormattedMessage());
  }
}
