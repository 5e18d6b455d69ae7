package dev.orderpipe.node.split;

import java.io.IOException;

/** A split that cannot go on. The message is for the operator. */
public final class SplitException extends IOException {
  private static final long serialVersionUID = 1;

  SplitException(String message) {
    super(message);
  }
}
