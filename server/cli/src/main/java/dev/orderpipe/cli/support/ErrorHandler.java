package dev.orderpipe.cli.support;

import dev.orderpipe.supervisor.support.CommandException;
import dev.orderpipe.supervisor.support.Failures;
import java.io.PrintWriter;
import picocli.CommandLine;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints usage errors and the expected failures of commands. */
public final class ErrorHandler implements IParameterExceptionHandler, IExecutionExceptionHandler {

  @Override
  public int handleParseException(ParameterException exception, String[] arguments) {
    CommandLine command = exception.getCommandLine();
    PrintWriter errorOutput = command.getErr();
    errorOutput.println(Failures.PREFIX + exception.getMessage());
    UnmatchedArgumentException.printSuggestions(exception, errorOutput);
    errorOutput.println("Run '" + command.getCommandSpec().qualifiedName() + " --help' for usage.");
    return CommandException.BAD_INPUT;
  }

  @Override
  public int handleExecutionException(Exception exception, CommandLine command, ParseResult parsed)
      throws Exception {
    return Failures.reportFailure(exception, command.getErr()::println);
  }
}
