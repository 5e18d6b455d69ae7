package dev.orderpipe.gateway.http;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_CLIENT_TIMEOUT;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import dev.orderpipe.gateway.http.RequestHandler.Login;
import dev.orderpipe.gateway.monitoring.ClientMetrics;
import dev.orderpipe.gateway.monitoring.ClientMetrics.Metric;
import dev.orderpipe.gateway.monitoring.GatewayMetrics;
import dev.orderpipe.gateway.net.ConnectionLimit;
import dev.orderpipe.gateway.net.Endpoint;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One HTTP connection. It runs one request at a time, and has a deadline in every other state. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty reports failures to exceptionCaught.
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject>
    implements RequestHandler.Responder {
  static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  /** Closing with unread input resets the connection, which can discard the response. */
  private static final Duration LINGER_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration STREAM_POLL_INTERVAL = Duration.ofMillis(10);

  private enum State {
    IDLE,
    RECEIVING,
    RUNNING,
    WRITING,
    /** The response is an {@link EventStream}, and the deadline is that of its unread part. */
    STREAMING,
    /** The output has ended, and the input is discarded. */
    LINGERING
  }

  private final PausingDecoder decoder = new PausingDecoder(this::onInput);
  private final Channel channel;
  private final RequestHandler handler;
  private final GatewayMetrics metrics;
  private final ConnectionLimit.Permit permit;
  private State state = State.IDLE;
  private long deadlineNs;
  private @Nullable Future<?> timer;
  private @Nullable RequestAssembler assembler;
  private boolean isHead;
  private boolean keepsAlive;
  private boolean isClosing;

  // The connection's latest client. The request's handler and the event loop use them in turn.
  private @Nullable Login login;
  private @Nullable ClientMetrics clientMetrics;
  private boolean isAuthenticated;

  /** Adds itself and Netty's decoder to the pipeline of {@code channel}, which is registered. */
  HttpConnection(
      Channel channel,
      InetAddress host,
      RequestHandler handler,
      ConnectionLimit limit,
      GatewayMetrics metrics) {
    this.channel = channel;
    this.handler = handler;
    this.metrics = metrics;
    channel.pipeline().addLast(decoder, this);
    enterState(State.IDLE, Endpoint.READ_TIMEOUT);
    checkDeadline();
    permit = limit.addConnection(host, cause -> execute(() -> shutDown(cause)));
  }

  @Override
  public @Nullable Login getLogin() {
    return login;
  }

  @Override
  public void setLogin(Login newLogin) {
    String name = newLogin.client().name();
    if (clientMetrics == null || login == null || !name.equals(login.client().name())) {
      clientMetrics = metrics.getClientMetrics(name);
      permit.setClient(name);
    }
    login = newLogin;
    isAuthenticated = true;
    clientMetrics.addValue(Metric.HTTP_REQUESTS_TOTAL, 1);
  }

  @Override
  public void sendResponse(Response response) {
    if (channel.eventLoop().inEventLoop()) {
      writeResponse(response);
    } else {
      execute(() -> writeResponse(response));
    }
  }

  @Override
  public void sendStream(EventStream stream) {
    execute(
        () -> {
          enterState(State.STREAMING, IDLE_TIMEOUT);
          decoder.discardInput(channel);
          channel.writeAndFlush(HttpResponseEncoder.encodeStreamHead(channel.alloc()));
          isClosing |= isHead;
          continueStream(stream);
        });
  }

  private void continueStream(EventStream stream) {
    if (isClosing || stream.isEnded()) {
      isClosing = true;
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(this::onResponseWritten);
      return;
    }
    if (channel.isWritable()) {
      enterState(State.STREAMING, IDLE_TIMEOUT);
      String text = stream.pollText(channel.eventLoop().ticker().nanoTime());
      if (!text.isEmpty()) {
        channel.writeAndFlush(ByteBufUtil.writeUtf8(channel.alloc(), text));
      }
    }
    if (channel.isActive()) {
      long delayNs =
          stream.hasBacklog() && channel.isWritable() ? 0 : STREAM_POLL_INTERVAL.toNanos();
      channel.eventLoop().schedule(() -> continueStream(stream), delayNs, TimeUnit.NANOSECONDS);
    }
  }

  @Override
  public void execute(Runnable task) {
    channel.eventLoop().execute(task);
  }

  @Override
  public void abortResponse(Throwable cause) {
    LOG.error("cannot serve {}", channel.remoteAddress(), cause);
    channel.close();
  }

  /** Closes after the response of a running request. Otherwise {@code cause} is the response. */
  void shutDown(String cause) {
    isClosing = true;
    if (state == State.IDLE || state == State.RECEIVING) {
      refuseRequest(new HttpError(HTTP_UNAVAILABLE, cause + "; this attempt executed nothing"));
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (state != State.RECEIVING) {
      return;
    }
    try {
      RequestAssembler.checkDecoded(message);
      if (message instanceof HttpRequest head) {
        beginRequest(head);
      }
      if (message instanceof HttpContent content) {
        Objects.requireNonNull(assembler).addContent(content.content());
      }
    } catch (HttpError e) {
      refuseRequest(e);
      return;
    }
    if (message instanceof LastHttpContent) {
      ApiRequest request = Objects.requireNonNull(assembler).createRequest();
      assembler = null;
      state = State.RUNNING;
      decoder.pause();
      handler.handleRequest(request, this);
    }
  }

  /** A client that has closed only its own direction still gets its response. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      isClosing = true;
      if (state != State.RUNNING && state != State.WRITING) {
        channel.close();
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    permit.release();
    Objects.requireNonNull(timer).cancel(false);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // The second is how Netty reports a TLS error.
    if (cause instanceof IOException || cause instanceof DecoderException) {
      channel.close();
    } else {
      abortResponse(cause);
    }
  }

  private void onInput() {
    if (state == State.IDLE) {
      enterState(State.RECEIVING, Endpoint.READ_TIMEOUT);
    }
  }

  private void beginRequest(HttpRequest head) {
    isHead = head.method().equals(HttpMethod.HEAD);
    keepsAlive = HttpUtil.isKeepAlive(head);
    assembler = new RequestAssembler(head);
    if (HttpUtil.is100ContinueExpected(head)) {
      channel.writeAndFlush(HttpResponseEncoder.encodeContinue(channel.alloc()));
    }
  }

  private void refuseRequest(HttpError error) {
    isClosing = true;
    decoder.pause();
    writeResponse(error.toResponse());
  }

  private void writeResponse(Response response) {
    if (isAuthenticated && response.status() >= HTTP_BAD_REQUEST) {
      Objects.requireNonNull(clientMetrics)
          .addValue(
              response.status() < HTTP_INTERNAL_ERROR
                  ? Metric.HTTP_CLIENT_ERRORS_TOTAL
                  : Metric.HTTP_SERVER_ERRORS_TOTAL,
              1);
    }
    isClosing |= !keepsAlive;
    enterState(State.WRITING, Endpoint.READ_TIMEOUT);
    ByteBuf message =
        HttpResponseEncoder.encodeResponse(response, isHead, isClosing, channel.alloc());
    isAuthenticated = false;
    isHead = false;
    channel.writeAndFlush(message).addListener(this::onResponseWritten);
  }

  private void onResponseWritten(Future<?> result) {
    if (!result.isSuccess()) {
      channel.close();
    } else if (isClosing) {
      endOutput();
    } else {
      enterState(State.IDLE, IDLE_TIMEOUT);
      decoder.resume(channel);
    }
  }

  private void endOutput() {
    if (!(channel instanceof DuplexChannel socket) || socket.isInputShutdown()) {
      channel.close();
      return;
    }
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    (tls == null ? channel.newSucceededFuture() : tls.closeOutbound())
        .addListener(_ -> socket.shutdownOutput());
    enterState(State.LINGERING, LINGER_TIMEOUT);
    Objects.requireNonNull(timer).cancel(false);
    checkDeadline();
    decoder.discardInput(channel);
  }

  private void enterState(State newState, Duration timeout) {
    state = newState;
    deadlineNs = channel.eventLoop().ticker().nanoTime() + timeout.toNanos();
  }

  /** One timer per connection, instead of one per state of each request. */
  private void checkDeadline() {
    long remainingNs = deadlineNs - channel.eventLoop().ticker().nanoTime();
    long delayNs = Endpoint.READ_TIMEOUT.toNanos();
    boolean isOverdue = state != State.RUNNING && remainingNs <= 0;
    timer =
        channel
            .eventLoop()
            .schedule(
                this::checkDeadline,
                remainingNs > 0 ? Math.min(remainingNs, delayNs) : delayNs,
                TimeUnit.NANOSECONDS);
    if (isOverdue && state == State.RECEIVING) {
      refuseRequest(
          new HttpError(
              HTTP_CLIENT_TIMEOUT,
              "the request did not arrive within " + Endpoint.READ_TIMEOUT.toSeconds() + " s"));
    } else if (isOverdue) {
      channel.close();
    }
  }
}
