package dev.orderpipe.supervisor.operator;

/** An operator's command did not complete. The message says what was changed, and what to do. */
public final class OperatorException extends Exception {
  private static final long serialVersionUID = 1;

  OperatorException(String message) {
    super(message);
  }
}
