package dev.orderpipe.supervisor.support;

/** An expected failure of a command, which is printed without a stack trace. */
public final class CommandException extends RuntimeException {
  public static final int FAILURE = 1;
  public static final int BAD_INPUT = 2;
  public static final int FENCED = 3;

  private final int exitCode;

  private CommandException(int exitCode, String message) {
    super(message);
    this.exitCode = exitCode;
  }

  /** The command is valid but could not be carried out. */
  public static CommandException forFailure(String message) {
    return new CommandException(FAILURE, message);
  }

  /** An argument or an input file is invalid, and nothing was changed. */
  public static CommandException forBadInput(String message) {
    return new CommandException(BAD_INPUT, message);
  }

  public static CommandException forBadInput(IllegalArgumentException cause) {
    return forBadInput(String.valueOf(cause.getMessage()));
  }

  /** The node's slot has moved to another machine, so a restart is pointless. */
  public static CommandException forFencedNode(String message) {
    return new CommandException(FENCED, message);
  }

  int getExitCode() {
    return exitCode;
  }
}
