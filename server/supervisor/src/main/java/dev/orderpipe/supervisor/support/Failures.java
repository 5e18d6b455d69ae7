package dev.orderpipe.supervisor.support;

import dev.orderpipe.protocol.config.ConfigException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Objects;
import java.util.function.Consumer;

/** Prints an expected failure as one line. Any other exception is a bug and keeps its trace. */
public final class Failures {
  public static final String PREFIX = "error: ";

  private Failures() {}

  /** Prints an expected failure and returns its exit code. Rethrows any other {@code exception}. */
  public static int reportFailure(Exception exception, Consumer<String> errorOutput)
      throws Exception {
    Exception cause =
        exception instanceof UncheckedIOException unchecked
            ? Objects.requireNonNull(unchecked.getCause())
            : exception;
    int exitCode =
        switch (cause) {
          case CommandException failure -> failure.getExitCode();
          case ConfigException _ -> CommandException.BAD_INPUT;
          case IOException _ -> CommandException.FAILURE;
          default -> throw exception;
        };
    errorOutput.accept(PREFIX + describeFailure(cause));
    return exitCode;
  }

  /** Some file system exceptions have only a path as their message. */
  private static String describeFailure(Exception failure) {
    return switch (failure) {
      case NoSuchFileException e -> e.getFile() + " does not exist";
      case FileAlreadyExistsException e -> e.getFile() + " already exists";
      case NotDirectoryException e -> e.getFile() + " is not a directory";
      case AccessDeniedException e -> "permission denied for " + e.getFile();
      default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    };
  }
}
