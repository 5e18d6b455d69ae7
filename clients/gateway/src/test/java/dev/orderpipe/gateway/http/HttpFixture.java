package dev.orderpipe.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.GatewayRejection;
import dev.orderpipe.client.LibraryInternals;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.auth.AccountSet;
import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.auth.ClientReloader;
import dev.orderpipe.gateway.auth.Permissions;
import dev.orderpipe.gateway.auth.Privilege;
import dev.orderpipe.gateway.dispatch.DispatchResult;
import dev.orderpipe.gateway.dispatch.SharedPipeline;
import dev.orderpipe.gateway.events.OrderEvents;
import dev.orderpipe.gateway.monitoring.GatewayMetrics;
import dev.orderpipe.gateway.net.ConnectionLimit;
import dev.orderpipe.io.system.SystemClock;
import dev.orderpipe.protocol.Reason;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One HTTP connection without a socket, on a manual clock. The current trading day is 20270108. */
final class HttpFixture implements SharedPipeline {
  static final String DEPOSIT = "{\"account\":1,\"id\":\"D\",\"amount\":1}";

  /** The cluster's next answers. Without one it accepts. */
  final Queue<DispatchResult> answers = new ArrayDeque<>();

  final List<Integer> submittedDays = new ArrayList<>();
  final List<Request> submittedRequests = new ArrayList<>();
  final List<GatewayRejection> rejections = new ArrayList<>();
  final ClientRegistry clients;

  /** The request line and headers of a deposit, without those that frame its body. */
  final String head;

  final EmbeddedChannel channel = new EmbeddedChannel();
  final GatewayMetrics metrics = new GatewayMetrics();
  final ConnectionLimit limit = new ConnectionLimit(2, new SystemClock());

  /** The requests that {@link #holdsRequests} has kept from running. */
  final Queue<Runnable> heldRequests = new ArrayDeque<>();

  boolean holdsRequests;

  HttpFixture(Path directory) throws IOException {
    this(directory, new Permissions(AccountSet.parse("1"), Set.of(Privilege.DEPOSITS)));
  }

  HttpFixture(Path directory, Permissions permissions) throws IOException {
    clients = new ClientRegistry(directory);
    String password = clients.addClient("desk", permissions);
    head =
        "POST /v1/deposits HTTP/1.1\r\nHost: a\r\nContent-Type: application/json\r\nAuthorization: Basic %s\r\n"
            .formatted(
                Base64.getEncoder().encodeToString(("desk:" + password).getBytes(ISO_8859_1)));
    ApiHandler handler = createHandler(clients, this);
    Executor executor =
        task -> {
          if (holdsRequests) {
            heldRequests.add(task);
          } else {
            task.run();
          }
        };
    channel.freezeTime();
    var _ =
        new HttpConnection(
            channel,
            InetAddress.getLoopbackAddress(),
            (request, responder) ->
                executor.execute(() -> handler.handleRequest(request, responder)),
            limit,
            metrics);
  }

  static ApiHandler createHandler(ClientRegistry clients, SharedPipeline pipeline)
      throws IOException {
    return new ApiHandler(
        new ClientReloader(clients, new SystemClock()),
        Runnable::run,
        pipeline,
        OrderEvents.createUnconnected(new SystemClock()));
  }

  /** The handler's pipeline must answer at once. */
  static Response getResponse(ApiHandler handler, ApiRequest request) {
    List<Response> responses = new ArrayList<>();
    handler.handleRequest(
        request,
        new RequestHandler.Responder() {
          @Override
          public void sendStream(EventStream stream) {
            sendResponse(new Response(200, EventStream.CONTENT_TYPE, stream.pollText(0), Map.of()));
          }

          @Override
          public void setLogin(RequestHandler.Login login) {}

          @Override
          public RequestHandler.Login getLogin() {
            return null;
          }

          @Override
          public void execute(Runnable task) {
            task.run();
          }

          @Override
          public void sendResponse(Response response) {
            responses.add(response);
          }

          @Override
          public void abortResponse(Throwable cause) {
            throw new AssertionError(cause);
          }
        });
    assertThat(responses).hasSize(1);
    return responses.getFirst();
  }

  String formatPost(String body) {
    return head + "Content-Length: " + body.length() + "\r\n\r\n" + body;
  }

  String exchangePost(String resource, String body) {
    return exchangeText(formatPost(body).replace("/v1/deposits", "/v1/" + resource));
  }

  String exchangeGet(String resource) {
    return exchangeText(head.replace("POST /v1/deposits", "GET /v1/" + resource) + "\r\n");
  }

  void addResult(Reason reason, int tradingDay) {
    answers.add(
        DispatchResult.fromResult(Result.create(reason, 0, tradingDay, 7, /* duplicate= */ false)));
  }

  void sendText(String text) {
    if (channel.isOpen()) {
      channel.writeInbound(Unpooled.copiedBuffer(text, ISO_8859_1));
    }
  }

  String exchangeText(String text) {
    sendText(text);
    channel.runPendingTasks();
    StringBuilder receivedText = new StringBuilder();
    for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
      receivedText.append(bytes.toString(ISO_8859_1));
      bytes.release();
    }
    return receivedText.toString();
  }

  void advanceTime(Duration duration) {
    channel.advanceTimeBy(duration.toNanos(), TimeUnit.NANOSECONDS);
    channel.runPendingTasks();
  }

  @Override
  public void submitCall(Request request, Consumer<DispatchResult> listener) {
    listener.accept(createAnswer(request));
  }

  private DispatchResult createAnswer(Request request) {
    byte[] saved = new byte[Request.SAVED_BYTES];
    request.saveTo(saved);
    submittedRequests.add(new Request().restoreFrom(saved));
    submittedDays.add(LibraryInternals.getTradingDay(request));
    return Objects.requireNonNullElse(
        answers.poll(),
        DispatchResult.fromResult(
            Result.create(
                Reason.OK, 0, LibraryInternals.getTradingDay(request), 7, /* duplicate= */ false)));
  }

  @Override
  public void recordRejection(GatewayRejection rejection) {
    rejections.add(rejection);
  }

  @Override
  public long findHistoryId(int partition, long sequence) {
    return 0xab;
  }

  @Override
  public int getPartitionCount() {
    return 2;
  }

  @Override
  public int getTradingDay(long account) {
    return 20270108;
  }

  @Override
  public Reason findRefusalReason() {
    return null;
  }
}
