package dev.orderpipe.gateway.net;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Where a front end listens.
 *
 * @param tls null for unencrypted connections
 */
public record Endpoint(InetSocketAddress address, @Nullable TlsIdentity tls) {
  /** The maximum length of a FIX message, of HTTP headers, and of an HTTP body. */
  public static final int MAX_MESSAGE_BYTES = 8192;

  /** The time within which a client must complete a FIX logon or an HTTP request. */
  public static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  public void checkBindable() throws IOException {
    openListener().close();
  }

  /** Binds {@code address}. Connections wait until the caller accepts them. */
  public ServerSocketChannel openListener() throws IOException {
    ServerSocketChannel listener = ServerSocketChannel.open();
    try {
      return listener.bind(address, ConnectionLimit.MAX_CONNECTIONS);
    } catch (IOException e) {
      listener.close();
      throw createBindError(e);
    }
  }

  private IOException createBindError(Throwable failure) {
    Throwable cause = failure;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    return new IOException("cannot listen on " + this + ": " + cause.getMessage(), failure);
  }

  @Override
  public String toString() {
    return address.getHostString() + " port " + address.getPort() + (tls == null ? "" : " (TLS)");
  }
}
