package dev.orderpipe.cli.support;

import dev.orderpipe.protocol.config.ConfigException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Objects;
import java.util.function.Consumer;
import picocli.CommandLine;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints an expected failure as one line. Any other exception is a bug and keeps its trace. */
public final class ErrorHandler implements IParameterExceptionHandler, IExecutionExceptionHandler {
  public static final String PREFIX = "error: ";

  @Override
  public int handleParseException(ParameterException exception, String[] arguments) {
    CommandLine command = exception.getCommandLine();
    PrintWriter errorOutput = command.getErr();
    errorOutput.println(PREFIX + exception.getMessage());
    UnmatchedArgumentException.printSuggestions(exception, errorOutput);
    errorOutput.println("Run '" + command.getCommandSpec().qualifiedName() + " --help' for usage.");
    return CommandException.BAD_INPUT;
  }

  @Override
  public int handleExecutionException(Exception exception, CommandLine command, ParseResult parsed)
      throws Exception {
    return reportFailure(exception, command.getErr()::println);
  }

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
