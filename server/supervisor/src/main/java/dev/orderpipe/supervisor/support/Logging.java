package dev.orderpipe.supervisor.support;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.encoder.LayoutWrappingEncoder;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.rolling.RollingFileAppender;
import ch.qos.logback.core.rolling.RollingPolicyBase;
import ch.qos.logback.core.rolling.RolloverFailure;
import ch.qos.logback.core.rolling.SizeBasedTriggeringPolicy;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.spi.FilterReply;
import ch.qos.logback.core.util.FileSize;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.slf4j.LoggerFactory;

/**
 * Configures Logback in code, which avoids loading an XML parser in every process. A command prints
 * warnings to standard error. A long-running process also logs its events.
 */
public final class Logging extends ContextAwareBase implements Configurator {
  private static final FileSize MAX_FILE_SIZE = FileSize.valueOf("16MB");

  private static final ThreadLocal<Boolean> MUTED = new InheritableThreadLocal<>();

  private static final class MutingFilter extends Filter<ILoggingEvent> {
    @Override
    public FilterReply decide(ILoggingEvent event) {
      return MUTED.get() == null ? FilterReply.NEUTRAL : FilterReply.DENY;
    }
  }

  /** Keeps one old file. Logback's policies parse the path as a pattern, and fail on "%" or "(". */
  private static final class RenamePolicy extends RollingPolicyBase {
    private final Path file;

    RenamePolicy(Path file) {
      this.file = file;
    }

    @Override
    public void rollover() {
      try {
        Files.move(file, Path.of(file + ".1"), StandardCopyOption.REPLACE_EXISTING);
      } catch (IOException e) {
        throw new RolloverFailure("cannot rename " + file, e);
      }
    }

    @Override
    public String getActiveFileName() {
      return file.toString();
    }
  }

  @Override
  public ExecutionStatus configure(LoggerContext context) {
    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    root.setLevel(Level.WARN);
    root.addAppender(createConsoleAppender(context));
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /**
   * Discards the events of this thread until the result is closed, and those of threads that it
   * starts.
   */
  public static Closeable muteThread() {
    MUTED.set(true);
    return MUTED::remove;
  }

  public static void logEventsToConsole() {
    logEventsTo(createConsoleAppender(getLoggerContext()));
  }

  public static void logEventsToFile(Path file) {
    LoggerContext context = getLoggerContext();
    RollingFileAppender<ILoggingEvent> appender = new RollingFileAppender<>();
    appender.setFile(file.toString());

    appender.setRollingPolicy(new RenamePolicy(file));

    SizeBasedTriggeringPolicy<ILoggingEvent> trigger = new SizeBasedTriggeringPolicy<>();
    trigger.setMaxFileSize(MAX_FILE_SIZE);
    trigger.start();
    appender.setTriggeringPolicy(trigger);
    logEventsTo(startAppender(context, appender));
  }

  /** Queues events, so that a stalled disk or a full pipe never blocks a polling thread. */
  private static void logEventsTo(Appender<ILoggingEvent> target) {
    LoggerContext context = getLoggerContext();
    AsyncAppender queue = new AsyncAppender();
    queue.setContext(context);
    queue.setNeverBlock(true);
    queue.addAppender(target);
    queue.addFilter(new MutingFilter());
    queue.start();
    Runtime.getRuntime().addShutdownHook(new Thread(queue::stop, "log-flush"));
    Logger root = context.getLogger(Logger.ROOT_LOGGER_NAME);
    root.detachAndStopAllAppenders();
    root.addAppender(queue);
    root.setLevel(Level.toLevel(System.getenv("ORDERPIPE_LOG_LEVEL"), Level.INFO));
  }

  private static Appender<ILoggingEvent> createConsoleAppender(LoggerContext context) {
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setTarget("System.err");
    return startAppender(context, appender);
  }

  private static Appender<ILoggingEvent> startAppender(
      LoggerContext context, OutputStreamAppender<ILoggingEvent> appender) {
    LayoutWrappingEncoder<ILoggingEvent> encoder = new LayoutWrappingEncoder<>();
    encoder.setContext(context);
    encoder.setLayout(new LogLineLayout());
    encoder.start();
    appender.setContext(context);
    appender.setEncoder(encoder);
    appender.addFilter(new MutingFilter());
    appender.start();
    return appender;
  }

  private static LoggerContext getLoggerContext() {
    return (LoggerContext) LoggerFactory.getILoggerFactory();
  }
}
