package dev.orderpipe.supervisor;

import java.io.IOException;

/**
 * Prints a node's JVM options for the launcher script. They depend on the number of usable cores,
 * for which {@code nproc} would ignore a container's quota.
 */
final class NodeOptionsPrinter {
  private NodeOptionsPrinter() {}

  public static void main(String[] arguments) throws IOException {
    System.out.println(JavaCommands.readNodeOptions(/* hasRemotePeers= */ true));
  }
}
