package dev.orderpipe.gateway.http;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.dispatch.BlockingPipeline;
import dev.orderpipe.gateway.net.Endpoint;
import java.io.IOException;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The HTTP front end, on the JDK's server with a virtual thread per request. */
public final class ApiServer implements AutoCloseable {
  private static final int STOP_TIMEOUT_SECONDS = 1;

  private final HttpServer server;

  private ApiServer(HttpServer server) {
    this.server = server;
  }

  public static ApiServer start(
      Endpoint endpoint, ClientRegistry clients, BlockingPipeline pipeline) throws IOException {
    setServerProperties();
    HttpServer server = createServer(endpoint.tls());
    server.createContext("/", new ApiHandler(clients, pipeline));
    server.setExecutor(Thread::startVirtualThread);
    try {
      server.bind(endpoint.address(), Endpoint.MAX_CONNECTIONS);
    } catch (IOException e) {
      server.stop(0);
      throw endpoint.createBindError(e);
    }
    server.start();
    return new ApiServer(server);
  }

  @Override
  public void close() {
    server.stop(STOP_TIMEOUT_SECONDS);
  }

  private static HttpServer createServer(@Nullable SSLContext tls) throws IOException {
    if (tls == null) {
      return HttpServer.create();
    }
    HttpsServer server = HttpsServer.create();
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    return server;
  }

  /** The JDK's server has no other configuration API, and reads these once per process. */
  private static void setServerProperties() {
    Map.of(
            "sun.net.httpserver.nodelay", true,
            "sun.net.httpserver.maxReqTime", Endpoint.READ_TIMEOUT.toSeconds(),
            "sun.net.httpserver.maxReqHeaderSize", Endpoint.MAX_MESSAGE_BYTES,
            "sun.net.httpserver.maxIdleConnections", Endpoint.MAX_CONNECTIONS,
            "jdk.httpserver.maxConnections", Endpoint.MAX_CONNECTIONS)
        .forEach((name, value) -> System.getProperties().putIfAbsent(name, value.toString()));
  }
}
