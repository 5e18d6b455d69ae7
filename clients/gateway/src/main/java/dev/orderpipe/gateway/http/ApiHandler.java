package dev.orderpipe.gateway.http;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.auth.PermissionException;
import dev.orderpipe.gateway.dispatch.BlockingPipeline;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates an HTTP request, routes it to its operation, and maps errors to status codes. */
final class ApiHandler {
  private static final Logger LOG = LoggerFactory.getLogger(ApiHandler.class);
  private static final String DESCRIPTION_PATH = "/openapi.yaml";
  private static final String HEALTH_PATH = "/health";
  private static final Pattern QUERY_PATH =
      Pattern.compile("/v1/accounts/([^/]+)(?:/(requests|orders)/(.+))?");

  private final ClientRegistry clients;
  private final BlockingPipeline pipeline;
  private final Response description;

  ApiHandler(ClientRegistry clients, BlockingPipeline pipeline) throws IOException {
    this.clients = clients;
    this.pipeline = pipeline;
    try (InputStream input = ApiHandler.class.getResourceAsStream("openapi.yaml")) {
      String text = new String(Objects.requireNonNull(input).readAllBytes(), UTF_8);
      description = new Response(HTTP_OK, "application/yaml", text, Map.of());
    }
  }

  /** Blocks. Calls {@code authenticationListener} first if the request has a valid password. */
  Response createResponse(ApiRequest request, Runnable authenticationListener) throws IOException {
    try {
      return routeRequest(request, authenticationListener);
    } catch (HttpError e) {
      return e.toResponse();
    } catch (PermissionException e) {
      return new HttpError(
              HTTP_FORBIDDEN,
              e.getMessage() + ". This is no decision: another attempt may have been accepted")
          .toResponse();
    } catch (IllegalArgumentException e) {
      return Response.fromError(HTTP_BAD_REQUEST, e);
    } catch (RuntimeException e) {
      LOG.error("cannot answer a request for {}", request.uri().getRawPath(), e);
      throw e;
    }
  }

  private Response routeRequest(ApiRequest request, Runnable authenticationListener)
      throws IOException {
    String path = request.uri().getPath();
    if (path.equals(DESCRIPTION_PATH) || path.equals(HEALTH_PATH)) {
      request.checkMethod("GET");
      return path.equals(HEALTH_PATH)
          ? Response.fromHealth(pipeline.findRefusalReason())
          : description;
    }
    Operations operations = new Operations(pipeline, request.authenticateClient(clients));
    authenticationListener.run();
    Optional<Submission> submission = Submission.findByPath(path);
    if (submission.isEmpty()) {
      return routeQuery(request, operations);
    }
    request.checkMethod("POST");
    request.checkNoParameters("put every field into the body");
    return operations.submitRequest(submission.get(), request.readJsonBody());
  }

  private static Response routeQuery(ApiRequest request, Operations operations) {
    Matcher path = QUERY_PATH.matcher(request.uri().getPath());
    if (!path.matches()) {
      throw new HttpError(
          HTTP_NOT_FOUND, "unknown path " + request.uri().getPath() + "; see " + DESCRIPTION_PATH);
    }
    request.checkMethod("GET");
    if (path.group(2) == null) {
      request.checkNoParameters("an account has only its current state");
      return operations.getAccount(path.group(1));
    }
    return path.group(2).equals("orders")
        ? operations.getOrder(path.group(1), path.group(3), request.parseTradingDay())
        : operations.getDecision(path.group(1), path.group(3), request.parseTradingDay());
  }
}
