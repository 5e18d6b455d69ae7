package dev.orderpipe.gateway.http;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;

import dev.orderpipe.gateway.net.Endpoint;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Parses one request of RFC 9112 as its bytes arrive. It rejects any framing that a proxy could
 * read in another way. No error quotes the request, which may hold a password.
 */
final class RequestParser {
  private static final String TOKEN = "([!#$%&'*+.^_`|~0-9A-Za-z-]+)";
  private static final Pattern REQUEST_LINE = Pattern.compile(TOKEN + " ([!-~]+) HTTP/1\\.([01])");
  private static final Pattern HEADER = Pattern.compile(TOKEN + ":([\t -~\\x80-\\xff]*)");
  private static final Pattern CONTENT_LENGTH = Pattern.compile("[0-9]{1,18}");
  private static final Pattern CHUNK_SIZE =
      Pattern.compile("([0-9A-Fa-f]{1,15})[ \t]*(;[\t -~]*)?");

  private enum Part {
    REQUEST_LINE,
    HEADERS,
    CONTENT,
    CHUNK_SIZE,
    CHUNK_DATA,
    CHUNK_END,
    TRAILERS,
    COMPLETE
  }

  /** By lower-case name. The values of a repeated header are joined by commas. */
  private final Map<String, String> headers = new HashMap<>();

  private final StringBuilder line = new StringBuilder();

  /** Holds one byte more than a valid body, so that the handler can tell. */
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();

  private Part part = Part.REQUEST_LINE;
  private String method = "";
  private URI uri = URI.create("/");
  private boolean isVersion10;
  private boolean expectsContinue;
  private int headByteCount;
  private long remainingByteCount;

  /**
   * Consumes {@code input} up to the end of the request, and returns null if that is not reached.
   *
   * @throws HttpError if the request is malformed
   */
  @Nullable ApiRequest parseRequest(ByteBuffer input) {
    while (part != Part.COMPLETE && input.hasRemaining()) {
      if (part == Part.CONTENT || part == Part.CHUNK_DATA) {
        readData(input);
      } else if (readLine(input)) {
        parseLine(line.toString());
        line.setLength(0);
      }
    }
    if (part != Part.COMPLETE) {
      return null;
    }
    return new ApiRequest(
        method,
        uri,
        getHeader("authorization"),
        getHeader("content-type"),
        new ByteArrayInputStream(body.toByteArray()));
  }

  /** Returns true, once, if the client waits for status 100 before it sends the body. */
  boolean pollContinueExpectation() {
    boolean isExpected = expectsContinue;
    expectsContinue = false;
    return isExpected;
  }

  boolean keepsConnection() {
    return !hasConnectionOption("close") && (!isVersion10 || hasConnectionOption("keep-alive"));
  }

  boolean isHeadRequest() {
    return method.equals("HEAD");
  }

  private void readData(ByteBuffer input) {
    byte[] bytes = new byte[(int) Math.min(remainingByteCount, input.remaining())];
    input.get(bytes);
    body.write(bytes, 0, Math.min(bytes.length, Endpoint.MAX_MESSAGE_BYTES + 1 - body.size()));
    remainingByteCount -= bytes.length;
    if (remainingByteCount == 0) {
      part = part == Part.CONTENT ? Part.COMPLETE : Part.CHUNK_END;
    }
  }

  /** Returns whether {@link #line} is complete. It then lacks its terminator. */
  private boolean readLine(ByteBuffer input) {
    boolean isHead = part == Part.REQUEST_LINE || part == Part.HEADERS;
    while (input.hasRemaining()) {
      char character = (char) Byte.toUnsignedInt(input.get());
      int byteCount = isHead ? ++headByteCount : line.length();
      checkSyntax(
          byteCount <= Endpoint.MAX_MESSAGE_BYTES,
          "the headers exceed " + Endpoint.MAX_MESSAGE_BYTES + " bytes");
      if (character == '\n') {
        boolean hasReturn = !line.isEmpty() && line.charAt(line.length() - 1) == '\r';
        checkSyntax(hasReturn || isHead, "a line of a chunked body must end with CRLF");
        line.setLength(line.length() - (hasReturn ? 1 : 0));
        return true;
      }
      line.append(character);
    }
    return false;
  }

  private void parseLine(String text) {
    part =
        switch (part) {
          case REQUEST_LINE -> text.isEmpty() ? Part.REQUEST_LINE : parseRequestLine(text);
          case HEADERS -> text.isEmpty() ? selectBodyPart() : parseHeader(text);
          case CHUNK_SIZE -> parseChunkSize(text);
          case CHUNK_END -> {
            checkSyntax(text.isEmpty(), "a chunk exceeds its size");
            yield Part.CHUNK_SIZE;
          }
          case TRAILERS -> text.isEmpty() ? Part.COMPLETE : Part.TRAILERS;
          case CONTENT, CHUNK_DATA, COMPLETE ->
              throw new IllegalStateException(part + " has no lines");
        };
  }

  private Part parseRequestLine(String text) {
    Matcher fields = REQUEST_LINE.matcher(text);
    checkSyntax(fields.matches(), "the request line must be METHOD TARGET HTTP/1.1");
    method = fields.group(1);
    isVersion10 = fields.group(3).equals("0");
    try {
      uri = new URI(fields.group(2));
    } catch (URISyntaxException _) {
      throw new HttpError(
          HTTP_BAD_REQUEST, "the target is no valid URI; percent-encode an ID in it");
    }
    // A fragment would cut an ID short.
    checkSyntax(
        uri.getPath() != null && uri.getFragment() == null,
        "the target must be a path without a fragment");
    return Part.HEADERS;
  }

  private Part parseHeader(String text) {
    Matcher fields = HEADER.matcher(text);
    checkSyntax(fields.matches(), "a header must be NAME: VALUE, on one line");
    headers.merge(
        fields.group(1).toLowerCase(Locale.ROOT),
        fields.group(2).strip(),
        (first, second) -> first.equals(second) ? first : first + "," + second);
    return Part.HEADERS;
  }

  private Part selectBodyPart() {
    expectsContinue = !isVersion10 && getHeader("expect").equalsIgnoreCase("100-continue");
    if (headers.containsKey("transfer-encoding")) {
      checkSyntax(
          getHeader("transfer-encoding").equalsIgnoreCase("chunked")
              && !headers.containsKey("content-length")
              && !isVersion10,
          "Transfer-Encoding must be chunked, in HTTP/1.1 and without Content-Length");
      return Part.CHUNK_SIZE;
    }
    String length = headers.getOrDefault("content-length", "0");
    checkSyntax(
        CONTENT_LENGTH.matcher(length).matches(), "Content-Length must be one decimal number");
    remainingByteCount = Long.parseLong(length);
    return remainingByteCount == 0 ? Part.COMPLETE : Part.CONTENT;
  }

  private Part parseChunkSize(String text) {
    Matcher fields = CHUNK_SIZE.matcher(text);
    checkSyntax(fields.matches(), "a chunk size must be a hexadecimal number");
    remainingByteCount = Long.parseLong(fields.group(1), 16);
    return remainingByteCount == 0 ? Part.TRAILERS : Part.CHUNK_DATA;
  }

  private boolean hasConnectionOption(String option) {
    return Stream.of(getHeader("connection").split(",", -1))
        .anyMatch(value -> value.strip().equalsIgnoreCase(option));
  }

  private String getHeader(String name) {
    return headers.getOrDefault(name, "");
  }

  private static void checkSyntax(boolean isValid, String rule) {
    if (!isValid) {
      throw new HttpError(HTTP_BAD_REQUEST, rule);
    }
  }
}
