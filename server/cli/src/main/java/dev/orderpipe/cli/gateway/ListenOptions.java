package dev.orderpipe.cli.gateway;

import dev.orderpipe.cli.support.OptionRanges;
import dev.orderpipe.gateway.net.Endpoint;
import dev.orderpipe.gateway.net.TlsContexts;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The addresses and the TLS identity of the front ends, as a picocli mixin. */
final class ListenOptions {
  @Option(
      names = "--listen",
      paramLabel = "ADDRESS",
      defaultValue = "127.0.0.1",
      description = "The local address of both front ends. Default: ${DEFAULT-VALUE}.")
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
      names = "--tls-keystore",
      paramLabel = "FILE",
      description = "Enable TLS with the key and certificate in this PKCS #12 file.")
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

  @Nullable Endpoint createFixEndpoint() throws IOException {
    return createEndpoint("--fix-port", fixPort);
  }

  @Nullable Endpoint createHttpEndpoint() throws IOException {
    return createEndpoint("--http-port", httpPort);
  }

  private @Nullable Endpoint createEndpoint(String option, int port) throws IOException {
    OptionRanges.checkPortOrZero(option, port);
    if (port == 0) {
      return null;
    }
    Endpoint endpoint = new Endpoint(new InetSocketAddress(address, port), readTlsContext());
    // A command that was started twice must fail before it fences the running gateway.
    endpoint.checkBindable();
    return endpoint;
  }

  private @Nullable SSLContext readTlsContext() throws IOException {
    if (keyStoreFile != null) {
      String password = passwordFile == null ? "" : Files.readString(passwordFile).strip();
      return TlsContexts.readKeyStore(keyStoreFile, password.toCharArray());
    }
    if (!address.isLoopbackAddress() && !allowPlaintext) {
      throw CommandException.forBadInput(
          "--listen %s would expose passwords to the network; add --tls-keystore or --allow-plaintext"
              .formatted(address.getHostAddress()));
    }
    return null;
  }
}
