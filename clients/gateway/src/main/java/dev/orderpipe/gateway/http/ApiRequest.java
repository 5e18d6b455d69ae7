package dev.orderpipe.gateway.http;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNSUPPORTED_TYPE;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.orderpipe.gateway.input.FieldParser;
import dev.orderpipe.gateway.net.Endpoint;
import java.net.URI;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The parts of an HTTP request that are read. An absent header is empty. */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record ApiRequest(
    String method,
    URI uri,
    String authorization,
    String contentType,
    String lastEventId,
    byte[] body) {
  record Credentials(String name, String password) {}

  record OrderListQuery(long cursor, boolean includesIds) {}

  private static final String BASIC_SCHEME = "Basic ";

  /** HEAD is permitted wherever GET is. */
  void checkMethod(String expected) {
    boolean isGet = expected.equals("GET");
    if (!method.equals(expected) && !(isGet && method.equals("HEAD"))) {
      throw new HttpError(
          HTTP_BAD_METHOD,
          "the method must be " + expected + ", but is " + method,
          Map.of("Allow", isGet ? "GET, HEAD" : expected));
    }
  }

  Credentials decodeCredentials() {
    String text = decodeAuthorization();
    int separatorIndex = text.indexOf(':');
    if (separatorIndex < 0) {
      throw createAuthenticationError();
    }
    return new Credentials(text.substring(0, separatorIndex), text.substring(separatorIndex + 1));
  }

  static HttpError createAuthenticationError() {
    return new HttpError(
        HTTP_UNAUTHORIZED,
        "Basic credentials are missing or wrong",
        Map.of("WWW-Authenticate", "Basic realm=\"orderpipe\""));
  }

  byte[] getJsonBody() {
    // A cross-site form cannot send this type, so it cannot use a browser's cached credentials.
    if (!contentType.equals(Response.JSON)
        && !contentType.split(";", 2)[0].strip().equalsIgnoreCase(Response.JSON)) {
      throw new HttpError(HTTP_UNSUPPORTED_TYPE, "Content-Type must be " + Response.JSON);
    }
    if (body.length > Endpoint.MAX_MESSAGE_BYTES) {
      throw new HttpError(
          HTTP_ENTITY_TOO_LARGE, "the body exceeds " + Endpoint.MAX_MESSAGE_BYTES + " bytes");
    }
    return body;
  }

  void checkNoParameters(String advice) {
    if (!getQuery().isEmpty()) {
      throw new IllegalArgumentException(
          "unknown query parameter '" + uri.getQuery() + "'; " + advice);
    }
  }

  /** Parses the only parameter of a search. */
  int parseTradingDay() {
    return FieldParser.parseTradingDay(
        Submission.TRADING_DAY, getOnlyParameter(Submission.TRADING_DAY, getQuery()));
  }

  /** Parses the only parameter of a list of positions. */
  long parseCursor() {
    return parseCursor(getQuery());
  }

  OrderListQuery parseOrderListQuery() {
    List<String> parameters = new ArrayList<>(List.of(getQuery().split("&", -1)));
    boolean includesIds = parameters.remove("ids=true");
    if (!includesIds) {
      parameters.remove("ids=false");
    }
    return new OrderListQuery(parseCursor(String.join("&", parameters)), includesIds);
  }

  private static long parseCursor(String query) {
    String text = getOnlyParameter("cursor", query);
    try {
      return Long.parseUnsignedLong(text);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException("cursor must be a next_cursor, but is '" + text + "'", e);
    }
  }

  /** Returns "0" for an absent parameter. */
  private static String getOnlyParameter(String name, String query) {
    if (query.isEmpty()) {
      return "0";
    }
    if (!query.startsWith(name + "=") || query.contains("&")) {
      throw new IllegalArgumentException(
          "the query must be " + name + "=N, but is '" + query + "'");
    }
    return query.substring(name.length() + 1);
  }

  private String getQuery() {
    return Objects.requireNonNullElse(uri.getQuery(), "");
  }

  /** Returns {@code name:password}, or an empty string if the header is malformed. */
  private String decodeAuthorization() {
    if (!authorization.regionMatches(true, 0, BASIC_SCHEME, 0, BASIC_SCHEME.length())) {
      return "";
    }
    try {
      return new String(
          Base64.getDecoder().decode(authorization.substring(BASIC_SCHEME.length()).strip()),
          UTF_8);
    } catch (IllegalArgumentException _) {
      return "";
    }
  }
}
