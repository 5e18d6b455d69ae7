package dev.orderpipe.gateway.http;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_NOT_IMPLEMENTED;
import static java.net.HttpURLConnection.HTTP_REQ_TOO_LONG;
import static java.net.HttpURLConnection.HTTP_VERSION;

import dev.orderpipe.gateway.net.Endpoint;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.AsciiString;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Builds one {@link ApiRequest} from the decoder's output, with the checks of RFC 9112 that Netty
 * leaves to its user. A violation is an {@link HttpError}, after which the connection must close.
 */
final class RequestAssembler {
  private static final Pattern HOST =
      Pattern.compile("(?:\\[[\\w:.%-]+]|[\\w.~%!$&'()*+,;=-]*)(?::[0-9]*)?");

  /** Nearly all requests name the same host, and {@link #HOST} is slow. */
  private static volatile String lastValidHost = "";

  private static final AsciiString LAST_EVENT_ID = AsciiString.cached("last-event-id");

  private final String method;
  private final URI target;
  private final String authorization;
  private final String contentType;
  private final String lastEventId;
  private byte[] body = {};

  RequestAssembler(HttpRequest head) {
    if (!head.protocolVersion().protocolName().equals("HTTP")
        || head.protocolVersion().majorVersion() != 1) {
      throw new HttpError(HTTP_VERSION, "the version must be HTTP/1.1 or HTTP/1.0");
    }
    checkHost(head);
    String coding = findHeader(head, HttpHeaderNames.TRANSFER_ENCODING);
    if (coding != null && !HttpHeaderValues.CHUNKED.contentEqualsIgnoreCase(coding)) {
      throw new HttpError(HTTP_NOT_IMPLEMENTED, "the only supported Transfer-Encoding is chunked");
    }
    method = head.method().name();
    target = parseTarget(head.uri());
    authorization = getHeader(head, HttpHeaderNames.AUTHORIZATION);
    lastEventId = head.headers().get(LAST_EVENT_ID, "");
    contentType = getHeader(head, HttpHeaderNames.CONTENT_TYPE);
  }

  static void checkDecoded(HttpObject message) {
    String excess = " exceed " + Endpoint.MAX_MESSAGE_BYTES + " bytes";
    switch (message.decoderResult().cause()) {
      case null -> {}
      case TooLongHttpHeaderException _ ->
          throw new HttpError(
              HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE.code(), "the headers" + excess);
      case TooLongHttpLineException _ when message instanceof HttpRequest ->
          throw new HttpError(HTTP_REQ_TOO_LONG, "the method and target" + excess);
      case Throwable cause ->
          throw new HttpError(HTTP_BAD_REQUEST, "malformed request: " + cause.getMessage());
    }
  }

  /** Keeps one byte more than a valid body has, and discards the rest. */
  void addContent(ByteBuf content) {
    int start = body.length;
    int byteCount = Math.min(content.readableBytes(), Endpoint.MAX_MESSAGE_BYTES + 1 - start);
    if (byteCount > 0) {
      body = Arrays.copyOf(body, start + byteCount);
      content.readBytes(body, start, byteCount);
    }
  }

  ApiRequest createRequest() {
    return new ApiRequest(method, target, authorization, contentType, lastEventId, body);
  }

  private static void checkHost(HttpRequest head) {
    String host = findHeader(head, HttpHeaderNames.HOST);
    if (lastValidHost.equals(host)) {
      return;
    }
    if (host == null ? head.protocolVersion().minorVersion() > 0 : !HOST.matcher(host).matches()) {
      throw new HttpError(HTTP_BAD_REQUEST, "the Host header is missing or malformed");
    }
    lastValidHost = host == null ? "" : host;
  }

  private static URI parseTarget(String text) {
    Submission submission = Submission.findByPath(text);
    if (submission != null) {
      return submission.uri;
    }
    try {
      URI uri = new URI(text);
      if (uri.getRawFragment() == null
          && uri.getRawPath() != null
          && (uri.isAbsolute() || (text.startsWith("/") && uri.getRawAuthority() == null))) {
        return uri;
      }
    } catch (URISyntaxException _) {
      // Reported below.
    }
    throw new HttpError(
        HTTP_BAD_REQUEST, "the target is no valid path; percent-encode characters such as # and %");
  }

  private static String getHeader(HttpRequest head, CharSequence name) {
    String value = findHeader(head, name);
    return value == null ? "" : value;
  }

  private static @Nullable String findHeader(HttpRequest head, CharSequence name) {
    Iterator<String> values = head.headers().valueStringIterator(name);
    String value = values.hasNext() ? values.next() : null;
    if (values.hasNext()) {
      throw new HttpError(HTTP_BAD_REQUEST, "the header " + name + " appears more than once");
    }
    return value;
  }
}
