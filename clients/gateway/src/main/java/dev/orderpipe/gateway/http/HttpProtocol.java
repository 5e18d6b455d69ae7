package dev.orderpipe.gateway.http;

import dev.orderpipe.gateway.net.Endpoint;
import dev.orderpipe.gateway.net.OutputBuffer;
import dev.orderpipe.gateway.net.Protocol;
import dev.orderpipe.io.Clock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/1.1 connection. It runs one request at a time, and has a deadline in every other state.
 */
final class HttpProtocol implements Protocol {
  static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  /** Closing with unread input resets the connection, which can discard the response. */
  private static final Duration LINGER_TIMEOUT = Duration.ofSeconds(1);

  /** No further request is read while this much output is unsent. */
  private static final int MAX_UNSENT_BYTES = 16 << 10;

  private enum State {
    IDLE,
    RECEIVING,
    RUNNING,
    /** Closes when the last response is sent. */
    FLUSHING,
    /** Discards the rest of a malformed request. */
    LINGERING,
    CLOSED
  }

  private final Peer peer;
  private final OutputBuffer output;
  private final ApiHandler handler;
  private final Executor executor;
  private final Clock clock;
  private RequestParser parser = new RequestParser();
  private @Nullable CompletableFuture<Response> response;
  private State state = State.RECEIVING;
  private long deadlineNs;
  private long writeDeadlineNs;
  private boolean isBlockedByOutput;
  private volatile boolean isAuthenticated;

  /** {@code executor} runs the requests, which block. */
  HttpProtocol(Peer peer, ApiHandler handler, Executor executor, Clock clock) {
    this.peer = peer;
    output = peer.getOutput();
    this.handler = handler;
    this.executor = executor;
    this.clock = clock;
    deadlineNs = computeDeadlineNs(Endpoint.READ_TIMEOUT);
    writeDeadlineNs = deadlineNs;
  }

  @Override
  public void processInput(ByteBuffer input) {
    sendResponseIfDone();
    isBlockedByOutput = output.getSize() >= MAX_UNSENT_BYTES;
    if (isReading() && state != State.LINGERING && input.hasRemaining()) {
      receiveRequest(input);
    }
    if (state == State.LINGERING) {
      input.position(input.limit());
    }
  }

  @Override
  public boolean isReading() {
    return !isBlockedByOutput
        && (state == State.IDLE || state == State.RECEIVING || state == State.LINGERING);
  }

  @Override
  public boolean isAuthenticated() {
    return isAuthenticated;
  }

  @Override
  public void checkTimers() {
    if (output.getSize() == 0) {
      writeDeadlineNs = computeDeadlineNs(Endpoint.READ_TIMEOUT);
    }
    long nowNs = clock.getMonotonicNs();
    if (nowNs >= writeDeadlineNs || (state != State.RUNNING && nowNs >= deadlineNs)) {
      state = State.CLOSED;
    } else if (isBlockedByOutput) {
      peer.resumeInput();
    }
  }

  @Override
  public boolean isFinished() {
    return state == State.CLOSED || (state == State.FLUSHING && output.getSize() == 0);
  }

  @Override
  public boolean isDraining() {
    return state == State.FLUSHING;
  }

  @Override
  public void onDisconnect(String cause) {
    state = State.CLOSED;
  }

  @Override
  public void onShutdown() {
    sendResponseIfDone();
    state = State.CLOSED;
  }

  private void receiveRequest(ByteBuffer input) {
    if (state == State.IDLE) {
      enterState(State.RECEIVING, Endpoint.READ_TIMEOUT);
    }
    try {
      ApiRequest request = parser.parseRequest(input);
      if (request != null) {
        startRequest(request);
      } else if (parser.pollContinueExpectation()) {
        output.appendBytes(ResponseEncoder.encodeContinue());
      }
    } catch (HttpError e) {
      sendResponse(e.toResponse(), /* keepsConnection= */ false);
      enterState(State.LINGERING, LINGER_TIMEOUT);
    }
  }

  private void startRequest(ApiRequest request) {
    state = State.RUNNING;
    response = CompletableFuture.supplyAsync(() -> createResponse(request), executor);
    var _ = response.whenComplete((_, _) -> peer.resumeInput());
  }

  private Response createResponse(ApiRequest request) {
    try {
      return handler.createResponse(request, () -> isAuthenticated = true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void sendResponseIfDone() {
    if (state != State.RUNNING || response == null || !response.isDone()) {
      return;
    }
    // After an internal error the outcome is unknown, which is what a lost connection means.
    boolean isFailed = response.isCompletedExceptionally();
    if (!isFailed) {
      sendResponse(response.join(), parser.keepsConnection());
    }
    enterState(!isFailed && parser.keepsConnection() ? State.IDLE : State.FLUSHING, IDLE_TIMEOUT);
    response = null;
    parser = new RequestParser();
  }

  private void sendResponse(Response content, boolean keepsConnection) {
    Instant now = Instant.ofEpochMilli(clock.getEpochMicros() / 1000);
    output.appendBytes(
        ResponseEncoder.encodeResponse(content, now, keepsConnection, parser.isHeadRequest()));
  }

  private void enterState(State newState, Duration timeout) {
    state = newState;
    deadlineNs = computeDeadlineNs(timeout);
  }

  private long computeDeadlineNs(Duration timeout) {
    return clock.getMonotonicNs() + timeout.toNanos();
  }
}
