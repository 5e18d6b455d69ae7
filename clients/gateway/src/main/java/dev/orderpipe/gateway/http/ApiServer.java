package dev.orderpipe.gateway.http;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;

import dev.orderpipe.gateway.monitoring.GatewayMetrics;
import dev.orderpipe.gateway.net.ConnectionLimit;
import dev.orderpipe.gateway.net.Endpoint;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.channels.ServerSocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Serves the API and the metrics over HTTP, with Netty. See journal/http-server.md. */
public final class ApiServer implements AutoCloseable {
  private static final long STOP_TIMEOUT_MILLIS = 1_000;

  /**
   * A connection reads this much per iteration of its event loop, so that a busy one cannot starve
   * the others.
   */
  private static final int READ_BYTES = 4 << 10;

  private final EventLoopGroup loops;
  private final ChannelGroup connections;
  private final List<Channel> listeners = new ArrayList<>();
  private final ConnectionLimit limit;
  private final GatewayMetrics metrics;

  public ApiServer(int threadCount, ConnectionLimit limit, GatewayMetrics metrics) {
    this.limit = limit;
    this.metrics = metrics;
    loops =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory("http", /* daemon= */ true),
            NioIoHandler.newFactory());
    connections = new DefaultChannelGroup(loops.next());
  }

  /** Takes over {@code listener}, which is a result of {@link Endpoint#openListener}. */
  public void serveApi(Endpoint endpoint, ServerSocketChannel listener, ApiHandler handler) {
    serveRequests(endpoint, listener, handler::handleRequest);
  }

  /** Like {@link #serveApi}. The text for 10,000 clients takes too long for an event loop. */
  public void serveMetrics(Endpoint endpoint, ServerSocketChannel listener) {
    serveRequests(
        endpoint,
        listener,
        (request, responder) ->
            Thread.startVirtualThread(() -> responder.sendResponse(formatMetrics(request))));
  }

  /** Waits up to a second for the responses of running requests. */
  @Override
  public void close() {
    listeners.forEach(listener -> listener.close().awaitUninterruptibly());
    for (Channel channel : connections) {
      HttpConnection connection = channel.pipeline().get(HttpConnection.class);
      if (connection != null) {
        connection.execute(() -> connection.shutDown("the gateway is stopping"));
      }
    }
    connections.newCloseFuture().awaitUninterruptibly(STOP_TIMEOUT_MILLIS);
    loops
        .shutdownGracefully(0, STOP_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .awaitUninterruptibly(STOP_TIMEOUT_MILLIS);
  }

  private void serveRequests(
      Endpoint endpoint, ServerSocketChannel listener, RequestHandler handler) {
    ChannelFactory<ServerChannel> factory = () -> new NioServerSocketChannel(listener);
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(loops)
            .channelFactory(factory)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new FixedRecvByteBufAllocator(READ_BYTES).maxMessagesPerRead(1))
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    addConnection(channel, endpoint, handler);
                  }
                });
    listeners.add(bootstrap.register().syncUninterruptibly().channel());
  }

  private void addConnection(SocketChannel channel, Endpoint endpoint, RequestHandler handler) {
    if (endpoint.tls() != null) {
      channel
          .pipeline()
          .addLast(new SslHandler(endpoint.tls().createEngine(), Thread::startVirtualThread));
    }
    var _ =
        new HttpConnection(channel, channel.remoteAddress().getAddress(), handler, limit, metrics);
    connections.add(channel);
  }

  private Response formatMetrics(ApiRequest request) {
    try {
      if (!request.uri().getPath().equals("/metrics")) {
        throw new HttpError(HTTP_NOT_FOUND, "this port serves only /metrics");
      }
      request.checkMethod("GET");
      return new Response(HTTP_OK, GatewayMetrics.CONTENT_TYPE, metrics.formatMetrics(), Map.of());
    } catch (HttpError e) {
      return e.toResponse();
    }
  }
}
