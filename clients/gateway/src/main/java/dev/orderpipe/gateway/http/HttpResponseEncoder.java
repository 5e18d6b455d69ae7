package dev.orderpipe.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Date;

/**
 * Encodes a response into one buffer, which takes a fraction of the time of Netty's header objects.
 * No header repeats any input, so none needs validation.
 */
final class HttpResponseEncoder {
  private static final int USUAL_HEAD_LENGTH = 192;

  private record DateHeader(long epochSecond, String text) {}

  private static volatile DateHeader date = new DateHeader(0, "");

  private HttpResponseEncoder() {}

  static ByteBuf encodeContinue(ByteBufAllocator allocator) {
    return allocator.ioBuffer().writeBytes("HTTP/1.1 100 Continue\r\n\r\n".getBytes(ISO_8859_1));
  }

  /** The body has no length, and ends with the connection. */
  static ByteBuf encodeStreamHead(ByteBufAllocator allocator) {
    String head =
        String.join(
            "\r\n",
            "HTTP/1.1 200 OK",
            "date: " + formatDate(),
            "content-type: " + EventStream.CONTENT_TYPE,
            "cache-control: no-store",
            "connection: close",
            "\r\n");
    return allocator.ioBuffer().writeBytes(head.getBytes(ISO_8859_1));
  }

  /** The response to a HEAD request has the length of the body that it omits. */
  static ByteBuf encodeResponse(
      Response response, boolean omitsBody, boolean isClosing, ByteBufAllocator allocator) {
    byte[] body = response.body().getBytes(UTF_8);
    StringBuilder head =
        new StringBuilder(USUAL_HEAD_LENGTH)
            .append("HTTP/1.1 ")
            .append(response.status())
            .append(' ')
            .append(HttpResponseStatus.valueOf(response.status()).reasonPhrase())
            .append("\r\ndate: ")
            .append(formatDate())
            .append("\r\ncontent-type: ")
            .append(response.contentType())
            .append("\r\ncontent-length: ")
            .append(body.length)
            .append("\r\ncache-control: no-store\r\nconnection: ")
            .append(isClosing ? "close" : "keep-alive");
    response
        .headers()
        .forEach((name, value) -> head.append("\r\n").append(name).append(": ").append(value));
    byte[] headBytes = head.append("\r\n\r\n").toString().getBytes(ISO_8859_1);
    int bodyLength = omitsBody ? 0 : body.length;
    return allocator
        .ioBuffer(headBytes.length + bodyLength)
        .writeBytes(headBytes)
        .writeBytes(body, 0, bodyLength);
  }

  @SuppressWarnings("JavaUtilDate") // Netty's formatter takes no Instant.
  private static String formatDate() {
    long epochMillis = System.currentTimeMillis();
    DateHeader header = date;
    if (header.epochSecond != epochMillis / 1000) {
      header = new DateHeader(epochMillis / 1000, DateFormatter.format(new Date(epochMillis)));
      date = header;
    }
    return header.text;
  }
}
