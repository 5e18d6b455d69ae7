package dev.orderpipe.protocol.config;

import dev.orderpipe.io.DatagramSocket;
import dev.orderpipe.io.Environment;
import dev.orderpipe.protocol.auth.KeySource;
import dev.orderpipe.protocol.auth.Principals;
import dev.orderpipe.protocol.transport.Transport;
import java.io.IOException;

/** Connects the operator commands that need no session. */
public final class OperatorTransports {
  private OperatorTransports() {}

  /** Opens a socket, which closes with {@code environment}. */
  public static Transport openTransport(
      Environment environment, ClusterConfig config, int partition, KeySource operatorKey)
      throws IOException {
    DatagramSocket socket = environment.getNetwork().openDatagramSocket(config.getClientAddress());
    return Transport.forClient(
        environment,
        socket,
        config.getTransportSettings(partition),
        Principals.OPERATOR,
        operatorKey);
  }
}
