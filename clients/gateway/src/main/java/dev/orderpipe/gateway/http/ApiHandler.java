package dev.orderpipe.gateway.http;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.auth.ClientReloader;
import dev.orderpipe.gateway.auth.PermissionException;
import dev.orderpipe.gateway.dispatch.SharedPipeline;
import dev.orderpipe.gateway.events.OrderEvents;
import dev.orderpipe.gateway.http.ApiRequest.Credentials;
import dev.orderpipe.gateway.http.RequestHandler.Login;
import dev.orderpipe.gateway.http.RequestHandler.Responder;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Authenticates an HTTP request, routes it to its operation, and maps errors to status codes. */
public final class ApiHandler {
  private static final String DESCRIPTION_PATH = "/openapi.yaml";
  private static final String HEALTH_PATH = "/health";
  private static final String EVENTS_PATH = "/v1/events";
  private static final String REFERENCE_PRICES_PATH = "/v1/reference-prices";
  private static final Pattern QUERY_PATH =
      Pattern.compile(
          "/v1/accounts/([^/]+)(?:/(requests|orders)/(.+)|/(orders|positions))?|/v1/instruments/(.+)");

  private final ClientReloader clients;
  private final Executor diskExecutor;
  private final SharedPipeline pipeline;
  private final OrderEvents events;
  private final OrderIdFinder idFinder;
  private final Response description;

  /**
   * {@code diskExecutor} reads the file of a client that is not loaded, or has another password.
   */
  public ApiHandler(
      ClientReloader clients, Executor diskExecutor, SharedPipeline pipeline, OrderEvents events)
      throws IOException {
    this.events = events;
    this.clients = clients;
    this.diskExecutor = diskExecutor;
    this.pipeline = pipeline;
    idFinder = new OrderIdFinder(events, diskExecutor);
    try (InputStream input = ApiHandler.class.getResourceAsStream("openapi.yaml")) {
      String text = new String(Objects.requireNonNull(input).readAllBytes(), UTF_8);
      description = new Response(HTTP_OK, "application/yaml", text, Map.of());
    }
  }

  /** See {@link RequestHandler}. */
  void handleRequest(ApiRequest request, Responder responder) {
    runStep(responder, () -> routeRequest(request, responder));
  }

  private void routeRequest(ApiRequest request, Responder responder) {
    String path = request.uri().getPath();
    if (path.equals(DESCRIPTION_PATH) || path.equals(HEALTH_PATH)) {
      request.checkMethod("GET");
      responder.sendResponse(
          path.equals(HEALTH_PATH)
              ? Response.fromHealth(pipeline.findRefusalReason())
              : description);
      return;
    }
    Login login = responder.getLogin();
    if (login != null
        && login.authorization().equals(request.authorization())
        && login.changeCount() == clients.getRegistry().getChangeCount()
        && clients.isCurrent()) {
      startOperation(request, login, responder);
    } else {
      authenticateRequest(request, responder);
    }
  }

  private void authenticateRequest(ApiRequest request, Responder responder) {
    Credentials credentials = request.decodeCredentials();
    ClientRegistry registry = clients.getRegistry();
    // Read first, so that a concurrent change invalidates the login.
    long changeCount = registry.getChangeCount();
    Consumer<Client> continuation =
        client ->
            startOperation(
                request, new Login(request.authorization(), client, changeCount), responder);
    Runnable fileAuthentication =
        () ->
            continuation.accept(
                registry
                    .authenticateClient(credentials.name(), credentials.password())
                    .orElseThrow(ApiRequest::createAuthenticationError));
    registry
        .findLoadedClient(credentials.name(), credentials.password())
        .filter(_ -> clients.isCurrent())
        .ifPresentOrElse(
            continuation, () -> diskExecutor.execute(() -> runStep(responder, fileAuthentication)));
  }

  private void startOperation(ApiRequest request, Login login, Responder responder) {
    responder.setLogin(login);
    if (request.uri().getPath().equals(EVENTS_PATH)) {
      request.checkMethod("GET");
      diskExecutor.execute(
          () -> runStep(responder, () -> startStream(request, login.client(), responder)));
      return;
    }
    Operation operation =
        routeOperation(request, new Operations(pipeline, idFinder, login.client()));
    operation
        .calls()
        .submitCalls(
            pipeline,
            answer ->
                responder.execute(
                    () ->
                        runStep(
                            responder,
                            () ->
                                responder.sendResponse(
                                    operation.responseFactory().apply(answer)))));
    // The event loop first reads its other sockets, so one wake-up serves all their requests.
    responder.execute(pipeline::flushCalls);
  }

  private void startStream(ApiRequest request, Client client, Responder responder) {
    responder.sendStream(new EventStream(request, client, events, clients.getRegistry(), pipeline));
  }

  /** Turns an exception of {@code step} into the response. */
  private static void runStep(Responder responder, Runnable step) {
    try {
      step.run();
    } catch (HttpError e) {
      responder.sendResponse(e.toResponse());
    } catch (PermissionException e) {
      String text =
          e.getMessage() + ". This is no decision: another attempt may have been accepted";
      responder.sendResponse(new HttpError(HTTP_FORBIDDEN, text).toResponse());
    } catch (IllegalArgumentException e) {
      responder.sendResponse(Response.fromError(HTTP_BAD_REQUEST, e));
    } catch (RuntimeException e) {
      responder.abortResponse(e);
    }
  }

  private static Operation routeOperation(ApiRequest request, Operations operations) {
    String path = request.uri().getPath();
    Submission submission = Submission.findByPath(path);
    if (submission == null && !path.equals(REFERENCE_PRICES_PATH)) {
      return routeQuery(request, operations);
    }
    request.checkMethod("POST");
    return submission == null
        ? operations.setReferencePrices(request)
        : operations.submitRequest(submission, request);
  }

  private static Operation routeQuery(ApiRequest request, Operations operations) {
    Matcher path = QUERY_PATH.matcher(request.uri().getPath());
    if (!path.matches()) {
      throw new HttpError(
          HTTP_NOT_FOUND, "unknown path " + request.uri().getPath() + "; see " + DESCRIPTION_PATH);
    }
    request.checkMethod("GET");
    if (path.group(5) != null) {
      request.checkNoParameters("an instrument has only its current state");
      return operations.getInstrument(path.group(5));
    }
    if (path.group(4) != null) {
      return path.group(4).equals("orders")
          ? operations.listOpenOrders(path.group(1), request.parseOrderListQuery())
          : operations.listPositions(path.group(1), request.parseCursor());
    }
    if (path.group(2) == null) {
      request.checkNoParameters("an account has only its current state");
      return operations.getAccount(path.group(1));
    }
    return path.group(2).equals("orders")
        ? operations.getOrder(path.group(1), path.group(3), request.parseTradingDay())
        : operations.getDecision(path.group(1), path.group(3), request.parseTradingDay());
  }
}
