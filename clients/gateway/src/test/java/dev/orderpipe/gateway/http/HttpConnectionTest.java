package dev.orderpipe.gateway.http;

import static dev.orderpipe.gateway.http.HttpFixture.DEPOSIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.gateway.auth.ClientReloader;
import dev.orderpipe.gateway.net.Endpoint;
import dev.orderpipe.io.system.SystemClock;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules of RFC 9110 and RFC 9112, and the limits of one connection. */
class HttpConnectionTest {
  private static final String HEALTH = "GET /health HTTP/1.1\r\nHost: a\r\n\r\n";

  @TempDir private Path directory;
  private HttpFixture fixture;

  @BeforeEach
  void createFixture() throws IOException {
    fixture = new HttpFixture(directory);
  }

  @Test
  void answersPipelinedRequestsInOrderAndReadsNoMoreMeanwhile() {
    fixture.holdsRequests = true;
    assertThat(fixture.exchangeText(fixture.formatPost(DEPOSIT) + "\r\n" + HEALTH)).isEmpty();
    assertThat(fixture.channel.config().isAutoRead()).isFalse();
    assertThat(fixture.heldRequests).hasSize(1);

    fixture.holdsRequests = false;
    fixture.heldRequests.remove().run();

    assertThat(fixture.exchangeText(""))
        .containsSubsequence("HTTP/1.1 200 OK\r\n", "accepted", "HTTP/1.1 200 OK\r\n", "available");
    assertThat(fixture.channel.config().isAutoRead()).isTrue();
    assertThat(fixture.channel.isOpen()).isTrue();
  }

  @Test
  void readsAChunkedBodyByteByByte() {
    String request =
        fixture.head
            + "transfer-encoding: Chunked\r\n\r\n1;a=b\r\n{\r\n%X\r\n%s\r\n0\r\nA: b\r\n\r\n"
                .formatted(DEPOSIT.length() - 1, DEPOSIT.substring(1));
    request.chars().forEach(character -> fixture.sendText(Character.toString(character)));
    assertThat(fixture.exchangeText("")).contains("accepted");
  }

  @Test
  void asksForABodyThatTheClientWithholds() {
    String request =
        fixture
            .formatPost(DEPOSIT)
            .replace("\r\n\r\n" + DEPOSIT, "\r\nExpect: 100-continue\r\n\r\n");
    assertThat(fixture.exchangeText(request)).isEqualTo("HTTP/1.1 100 Continue\r\n\r\n");
    assertThat(fixture.exchangeText(DEPOSIT)).startsWith("HTTP/1.1 200");
  }

  @Test
  void skipsTheRestOfAnOversizedBody() {
    assertThat(fixture.exchangeText(fixture.formatPost(DEPOSIT + " ".repeat(100_000))))
        .contains(" 413 ");
    assertThat(fixture.exchangeText(fixture.formatPost(DEPOSIT))).contains("accepted");
    assertThat(fixture.submittedDays).hasSize(1);
  }

  @Test
  void headIsGetWithoutTheBody() {
    String body = fixture.exchangeText(HEALTH).split("\r\n\r\n", -1)[1];
    assertThat(fixture.exchangeText(HEALTH.replace("GET", "HEAD")))
        .startsWith("HTTP/1.1 200")
        .contains("content-length: " + body.length(), "date: ")
        .endsWith("\r\n\r\n");
    assertThat(fixture.exchangeText(HEALTH.replace("GET", "PUT")))
        .contains(" 405 ", "Allow: GET, HEAD");
  }

  @ParameterizedTest
  @ValueSource(strings = {"HTTP/1.0", "HTTP/1.1\r\nHost: a\r\nConnection: TE, close"})
  void closesAfterTheResponseIfAsked(String ending) {
    assertThat(fixture.exchangeText("GET /health " + ending + "\r\n\r\n"))
        .contains(" 200 ", "connection: close");
    assertThat(fixture.channel.isOpen()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Content-Length: 1\r\nContent-Length: 2\r\n\r\n",
        "Content-Length: +33\r\n\r\n",
        "Content-Length : 33\r\n\r\n",
        "A: b\rContent-Length: 33\r\n\r\n",
        "Content-Length: 33\r\nTransfer-Encoding: chunked\r\n\r\n",
        "Transfer-Encoding: chunked, gzip\r\n\r\n",
        "Transfer-Encoding: chunked\r\n\r\n-1\r\n",
        "Transfer-Encoding: chunked\r\n\r\n1\n",
        "Transfer-Encoding: chunked\r\n\r\n1\r\nab\r\n",
        "Host: b\r\n\r\n",
        "Authorization: Basic eDp5\r\n\r\n"
      })
  void readsNothingAfterAnAmbiguousRequest(String ending) {
    assertThat(fixture.exchangeText(fixture.head + ending + fixture.formatPost(DEPOSIT)))
        .startsWith("HTTP/1.1 400")
        .containsOnlyOnce("connection: ");
    assertThat(fixture.submittedDays).isEmpty();
    assertThat(fixture.channel.isOpen()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "'Host: a', 'A: b', 400",
    "'Host: a', 'Host: a b', 400",
    "'Host: a', 'Host: [::1]:80', 200",
    "/health, http://a/health, 200",
    "/health, /v1/accounts/1/requests/A#1, 400",
    "/health, '/a b', 400",
    "/health, /%zz, 400",
    "/health, mailto:a, 400",
    "HTTP/1.1, HTTP/2.0, 505"
  })
  void checksTheRequestLineAndHost(String text, String replacement, int expectedStatus) {
    assertThat(fixture.exchangeText(HEALTH.replace(text, replacement)))
        .startsWith("HTTP/1.1 " + expectedStatus);
  }

  @Test
  void rejectsAnUnknownTransferCoding() {
    assertThat(fixture.exchangeText(fixture.head + "Transfer-Encoding: gzip, chunked\r\n\r\n"))
        .startsWith("HTTP/1.1 501");
  }

  @Test
  void rejectsOversizedHeaders() {
    assertThat(fixture.exchangeText(fixture.head + "A: b\r\n".repeat(3000)))
        .contains(" 431 ", "exceed 8192");
  }

  @Test
  void rejectsAnOversizedTarget() {
    assertThat(fixture.exchangeText("GET /" + "a".repeat(9000))).contains(" 414 ", "exceed 8192");
  }

  @Test
  void closesAnIdleConnection() {
    fixture.exchangeText(fixture.formatPost(DEPOSIT));
    fixture.advanceTime(HttpConnection.IDLE_TIMEOUT.minusMillis(1));
    assertThat(fixture.channel.isOpen()).isTrue();
    fixture.advanceTime(Duration.ofMillis(1));
    assertThat(fixture.channel.isOpen()).isFalse();
    assertThat(fixture.limit.getCount()).isZero();
  }

  @Test
  void closesAConnectionWhoseRequestTrickles() {
    fixture.sendText("GET /he");
    fixture.advanceTime(Endpoint.READ_TIMEOUT.minusMillis(1));
    fixture.sendText("a");
    fixture.advanceTime(Duration.ofMillis(1));
    assertThat(fixture.exchangeText("")).contains(" 408 ");
    assertThat(fixture.channel.isOpen()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAValidPasswordProtectsFromEviction(boolean hasPassword) {
    fixture.exchangeText(HEALTH + HEALTH.replace("health", "v1/accounts/1"));
    fixture.exchangeText(hasPassword ? fixture.formatPost(DEPOSIT) : "");
    fixture.limit.addConnection(InetAddress.getLoopbackAddress(), _ -> {});
    fixture.limit.addConnection(InetAddress.getLoopbackAddress(), _ -> {});
    fixture.channel.runPendingTasks();

    assertThat(fixture.channel.isOpen()).isEqualTo(hasPassword);
  }

  @Test
  void aConnectionsEarlierLoginCoversNoOtherPasswordAndNoRevokedOne() throws IOException {
    String deposit = fixture.formatPost(DEPOSIT);
    assertThat(fixture.exchangeText(deposit)).contains(" 200 ");
    assertThat(fixture.exchangeText(deposit.replaceFirst("Basic \\S+", "Basic ZGVzazp4")))
        .contains(" 401 ");

    Files.delete(directory.resolve("clients/desk.json"));
    new ClientReloader(fixture.clients, new SystemClock()).reloadClients();
    assertThat(fixture.exchangeText(deposit)).contains(" 401 ");
  }

  @Test
  void countsTheRequestsAndErrorsOfEachClient() {
    fixture.exchangeText(fixture.formatPost(DEPOSIT) + fixture.formatPost("{}") + HEALTH);

    assertThat(fixture.metrics.formatMetrics().lines())
        .contains(
            "# TYPE orderpipe_gateway_http_requests_total counter",
            "orderpipe_gateway_http_requests_total{client=\"desk\"} 2",
            "orderpipe_gateway_http_client_errors_total{client=\"desk\"} 1");
  }
}
