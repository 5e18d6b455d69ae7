package dev.orderpipe.node.keys;

import java.io.IOException;

/** A procedure about keys did not finish. The message tells the operator what to do. */
public final class KeyProcedureException extends IOException {
  KeyProcedureException(String message) {
    super(message);
  }
}
