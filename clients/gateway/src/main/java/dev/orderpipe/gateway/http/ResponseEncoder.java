package dev.orderpipe.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** Encodes HTTP/1.1 responses. */
final class ResponseEncoder {
  private static final DateTimeFormatter DATE_FORMAT =
      DateTimeFormatter.ofPattern("EEE, dd MMM yyyy HH:mm:ss 'GMT'", Locale.US)
          .withZone(ZoneOffset.UTC);

  private ResponseEncoder() {}

  static ByteBuffer encodeContinue() {
    return ISO_8859_1.encode("HTTP/1.1 100 Continue\r\n\r\n");
  }

  static ByteBuffer encodeResponse(
      Response response, Instant now, boolean keepsConnection, boolean omitsBody) {
    byte[] body = response.body().getBytes(UTF_8);
    StringBuilder head = new StringBuilder("HTTP/1.1 ");
    head.append(response.status()).append(' ').append(getReasonPhrase(response.status()));
    appendHeader(head, "Date", DATE_FORMAT.format(now));
    appendHeader(head, "Content-Type", response.contentType());
    appendHeader(head, "Content-Length", Integer.toString(body.length));
    appendHeader(head, "Cache-Control", "no-store");
    appendHeader(head, "Connection", keepsConnection ? "keep-alive" : "close");
    response.headers().forEach((name, value) -> appendHeader(head, name, value));
    byte[] headBytes = head.append("\r\n\r\n").toString().getBytes(ISO_8859_1);
    int bodyLength = omitsBody ? 0 : body.length;
    return ByteBuffer.allocate(headBytes.length + bodyLength)
        .put(headBytes)
        .put(body, 0, bodyLength)
        .flip();
  }

  private static void appendHeader(StringBuilder head, String name, String value) {
    head.append("\r\n").append(name).append(": ").append(value);
  }

  private static String getReasonPhrase(int status) {
    return switch (status) {
      case 200 -> "OK";
      case 400 -> "Bad Request";
      case 401 -> "Unauthorized";
      case 403 -> "Forbidden";
      case 404 -> "Not Found";
      case 405 -> "Method Not Allowed";
      case 409 -> "Conflict";
      case 410 -> "Gone";
      case 413 -> "Content Too Large";
      case 415 -> "Unsupported Media Type";
      case 503 -> "Service Unavailable";
      case 504 -> "Gateway Timeout";
      default -> "";
    };
  }
}
