package dev.orderpipe.chaos;

import dev.orderpipe.supervisor.support.CommandException;

/** The assertions of scenarios. */
final class Promises {
  private Promises() {}

  static void checkPromise(boolean kept, String promise) {
    if (!kept) {
      throw CommandException.forFailure("promise violated: " + promise);
    }
  }
}
