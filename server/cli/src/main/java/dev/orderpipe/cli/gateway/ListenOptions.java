package dev.orderpipe.cli.gateway;

import dev.orderpipe.cli.support.OptionRanges;
import dev.orderpipe.gateway.net.Endpoint;
import dev.orderpipe.gateway.net.TlsIdentity;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The addresses and the TLS identity of the front ends, as a picocli mixin. */
final class ListenOptions {
  @Option(
      names = "--listen",
      paramLabel = "ADDRESS",
      defaultValue = "127.0.0.1",
      description = "The local address of all ports. Default: ${DEFAULT-VALUE}.")
  private InetAddress address;

  @Option(
      names = "--fix-port",
      paramLabel = "PORT",
      defaultValue = "9878",
      description = "0 disables FIX. Default: ${DEFAULT-VALUE}.")
  private int fixPort;

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      defaultValue = "8080",
      description = "0 disables HTTP. Default: ${DEFAULT-VALUE}.")
  private int httpPort;

  @Option(
      names = "--metrics-port",
      paramLabel = "PORT",
      description = "Serve Prometheus metrics, which name the clients, without a password.")
  private int metricsPort;

  @Option(
      names = "--tls-keystore",
      paramLabel = "FILE",
      description =
          "Enable TLS with the key and certificate in this PKCS #12 file, which may change.")
  private @Nullable Path keyStoreFile;

  @Option(
      names = "--tls-password-file",
      paramLabel = "FILE",
      description = "Holds the key store's password, unless that is empty.")
  private @Nullable Path passwordFile;

  @Option(
      names = "--allow-plaintext",
      description = "Permit an address other than loopback without TLS.")
  private boolean allowPlaintext;

  /** Each is null if it is disabled. */
  record Endpoints(@Nullable Endpoint fix, @Nullable Endpoint http, @Nullable Endpoint metrics) {}

  Endpoints createEndpoints() throws IOException {
    if (fixPort == 0 && httpPort == 0) {
      throw CommandException.forBadInput("--fix-port and --http-port must not both be 0");
    }
    TlsIdentity tls = readTlsIdentity();
    return new Endpoints(
        createEndpoint("--fix-port", fixPort, tls),
        createEndpoint("--http-port", httpPort, tls),
        createEndpoint("--metrics-port", metricsPort, tls));
  }

  private @Nullable Endpoint createEndpoint(String option, int port, @Nullable TlsIdentity tls)
      throws IOException {
    OptionRanges.checkPortOrZero(option, port);
    if (port == 0) {
      return null;
    }
    Endpoint endpoint = new Endpoint(new InetSocketAddress(address, port), tls);
    // A command that was started twice must fail before it fences the running gateway.
    endpoint.checkBindable();
    return endpoint;
  }

  private @Nullable TlsIdentity readTlsIdentity() throws IOException {
    if (keyStoreFile != null) {
      return new TlsIdentity(keyStoreFile, passwordFile);
    }
    if (!address.isLoopbackAddress() && !allowPlaintext) {
      throw CommandException.forBadInput(
          "--listen %s would expose passwords to the network; add --tls-keystore or --allow-plaintext"
              .formatted(address.getHostAddress()));
    }
    return null;
  }
}
