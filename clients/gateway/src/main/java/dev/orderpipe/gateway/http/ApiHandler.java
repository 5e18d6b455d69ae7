package dev.orderpipe.gateway.http;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNSUPPORTED_TYPE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import dev.orderpipe.client.Request;
import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.auth.PermissionException;
import dev.orderpipe.gateway.dispatch.BlockingPipeline;
import dev.orderpipe.gateway.input.FieldParser;
import dev.orderpipe.gateway.net.Endpoint;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.Base64;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates an HTTP request, routes it to its operation, and maps errors to status codes. */
final class ApiHandler implements HttpHandler {
  private static final Logger LOG = LoggerFactory.getLogger(ApiHandler.class);
  private static final String DESCRIPTION_PATH = "/openapi.yaml";
  private static final String HEALTH_PATH = "/health";
  private static final String DAY_PARAMETER = Submission.TRADING_DAY + "=";
  private static final String BASIC_SCHEME = "Basic ";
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
      description = new Response(HTTP_OK, "application/yaml", text);
    }
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      createResponse(exchange).writeTo(exchange);
    }
  }

  private Response createResponse(HttpExchange exchange) throws IOException {
    try {
      return routeRequest(exchange);
    } catch (HttpError e) {
      return Response.fromError(e.getStatus(), e);
    } catch (PermissionException e) {
      return Response.fromError(HTTP_FORBIDDEN, e);
    } catch (IllegalArgumentException e) {
      return Response.fromError(HTTP_BAD_REQUEST, e);
    } catch (RuntimeException e) {
      LOG.error("cannot answer a request for {}", exchange.getRequestURI(), e);
      throw e;
    }
  }

  private Response routeRequest(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    if (path.equals(DESCRIPTION_PATH)) {
      checkMethod(exchange, "GET");
      return description;
    }
    if (path.equals(HEALTH_PATH)) {
      checkMethod(exchange, "GET");
      return Response.fromAvailability(pipeline.isAvailable());
    }
    Operations operations = new Operations(pipeline, authenticateClient(exchange));
    Optional<Submission> submission = Submission.findByPath(path);
    if (submission.isEmpty()) {
      return routeQuery(exchange, operations);
    }
    byte[] body = readJsonBody(exchange);
    checkNoParameters(exchange.getRequestURI(), "; put every field into the body");
    return operations.submitRequest(submission.get(), body);
  }

  private static Response routeQuery(HttpExchange exchange, Operations operations) {
    URI uri = exchange.getRequestURI();
    Matcher path = QUERY_PATH.matcher(uri.getPath());
    if (!path.matches()) {
      throw new HttpError(
          HTTP_NOT_FOUND, "unknown path " + uri.getPath() + "; see " + DESCRIPTION_PATH);
    }
    checkMethod(exchange, "GET");
    if (path.group(2) == null) {
      checkNoParameters(uri, "; an account has only its current state");
      return operations.getAccount(path.group(1));
    }
    return path.group(2).equals("orders")
        ? operations.getOrder(path.group(1), path.group(3), parseTradingDay(uri))
        : operations.getDecision(path.group(1), path.group(3), parseTradingDay(uri));
  }

  private static void checkNoParameters(URI uri, String advice) {
    if (hasParameters(uri)) {
      throw new IllegalArgumentException(
          "unknown query parameter '" + uri.getQuery() + "'" + advice);
    }
  }

  private static int parseTradingDay(URI uri) {
    if (!hasParameters(uri)) {
      return Request.CURRENT_TRADING_DAY;
    }
    String query = uri.getQuery();
    if (!query.startsWith(DAY_PARAMETER) || query.contains("&")) {
      throw new IllegalArgumentException(
          "the query must be " + DAY_PARAMETER + "N, but is '" + query + "'");
    }
    return FieldParser.parsePositiveInt(
        Submission.TRADING_DAY, query.substring(DAY_PARAMETER.length()));
  }

  private static boolean hasParameters(URI uri) {
    return uri.getQuery() != null && !uri.getQuery().isEmpty();
  }

  private Client authenticateClient(HttpExchange exchange) {
    String[] credentials = decodeCredentials(getHeader(exchange, "Authorization")).split(":", 2);
    Optional<Client> client =
        credentials.length == 2
            ? clients.authenticateClient(credentials[0], credentials[1])
            : Optional.empty();
    if (client.isEmpty()) {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Basic realm=\"orderpipe\"");
      throw new HttpError(HTTP_UNAUTHORIZED, "Basic credentials are missing or wrong");
    }
    return client.get();
  }

  /** Returns {@code name:password}, or an empty string if {@code header} is malformed. */
  private static String decodeCredentials(String header) {
    if (!header.regionMatches(true, 0, BASIC_SCHEME, 0, BASIC_SCHEME.length())) {
      return "";
    }
    try {
      return new String(
          Base64.getDecoder().decode(header.substring(BASIC_SCHEME.length()).strip()), UTF_8);
    } catch (IllegalArgumentException _) {
      return "";
    }
  }

  private static byte[] readJsonBody(HttpExchange exchange) throws IOException {
    checkMethod(exchange, "POST");
    // A cross-site form cannot send this type, so it cannot use a browser's cached credentials.
    if (!getHeader(exchange, "Content-Type")
        .split(";", 2)[0]
        .strip()
        .equalsIgnoreCase(Response.JSON)) {
      throw new HttpError(HTTP_UNSUPPORTED_TYPE, "Content-Type must be " + Response.JSON);
    }
    byte[] body = exchange.getRequestBody().readNBytes(Endpoint.MAX_MESSAGE_BYTES + 1);
    if (body.length > Endpoint.MAX_MESSAGE_BYTES) {
      throw new HttpError(
          HTTP_ENTITY_TOO_LARGE, "the body exceeds " + Endpoint.MAX_MESSAGE_BYTES + " bytes");
    }
    return body;
  }

  private static void checkMethod(HttpExchange exchange, String expected) {
    String method = exchange.getRequestMethod();
    if (!method.equals(expected)) {
      exchange.getResponseHeaders().set("Allow", expected);
      throw new HttpError(HTTP_BAD_METHOD, "the method must be " + expected + ", but is " + method);
    }
  }

  private static String getHeader(HttpExchange exchange, String name) {
    return Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst(name), "");
  }
}
