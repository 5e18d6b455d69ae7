package dev.orderpipe.gateway.http;

import static dev.orderpipe.gateway.http.HttpFixture.DEPOSIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.gateway.net.Endpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpProtocolTest {
  private HttpFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path directory) throws IOException {
    fixture = new HttpFixture(directory);
  }

  @Test
  void answersPipelinedRequestsInOrder() throws IOException {
    assertThat(fixture.exchangeText(fixture.formatPost(DEPOSIT) + "\r\nGET /health HTTP/1.1\n\n"))
        .containsSubsequence("HTTP/1.1 200 OK\r\n", "accepted", "HTTP/1.1 200 OK\r\n", "available");
    assertThat(fixture.protocol.isFinished()).isFalse();
  }

  @Test
  void readsAChunkedBodyByteByByte() throws IOException {
    String request =
        fixture.head
            + "transfer-encoding: Chunked\r\n\r\n1;a=b\r\n{\r\n%X\r\n%s\r\n0\r\nA: b\r\n\r\n"
                .formatted(DEPOSIT.length() - 1, DEPOSIT.substring(1));
    request.chars().forEach(character -> fixture.sendText(Character.toString(character)));
    assertThat(fixture.exchangeText("")).contains("accepted");
  }

  @Test
  void asksForABodyThatTheClientWithholds() throws IOException {
    String request =
        fixture
            .formatPost(DEPOSIT)
            .replace("\r\n\r\n" + DEPOSIT, "\r\nExpect: 100-continue\r\n\r\n");
    assertThat(fixture.exchangeText(request)).isEqualTo("HTTP/1.1 100 Continue\r\n\r\n");
    assertThat(fixture.exchangeText(DEPOSIT)).startsWith("HTTP/1.1 200");
  }

  @Test
  void skipsTheRestOfAnOversizedBody() throws IOException {
    assertThat(fixture.exchangeText(fixture.formatPost(DEPOSIT + " ".repeat(100_000))))
        .contains(" 413 ");
    assertThat(fixture.exchangeText(fixture.formatPost(DEPOSIT))).contains("accepted");
    assertThat(fixture.submittedDays).hasSize(1);
  }

  @Test
  void aResponseToHeadHasNoBody() throws IOException {
    assertThat(fixture.exchangeText("HEAD /health HTTP/1.1\r\n\r\n"))
        .contains("Allow: GET")
        .endsWith("\r\n\r\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"HTTP/1.0", "HTTP/1.1\r\nConnection: TE, close"})
  void closesAfterTheResponseIfAsked(String ending) throws IOException {
    fixture.sendText("GET /health " + ending + "\r\n\r\n");
    assertThat(fixture.protocol.isFinished()).isFalse();
    assertThat(fixture.exchangeText("")).contains("Connection: close");
    assertThat(fixture.protocol.isFinished()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Content-Length: 1\r\nContent-Length: 2\r\n\r\n",
        "Content-Length: +33\r\n\r\n",
        "Content-Length : 33\r\n\r\n",
        "A: b\r\n Content-Length: 33\r\n\r\n",
        "A: b\rContent-Length: 33\r\n\r\n",
        "Content-Length: 33\r\nTransfer-Encoding: chunked\r\n\r\n",
        "Transfer-Encoding: gzip, chunked\r\n\r\n",
        "Transfer-Encoding: chunked\r\n\r\n-1\r\n",
        "Transfer-Encoding: chunked\r\n\r\n1\n",
        "Transfer-Encoding: chunked\r\n\r\n1\r\nab\r\n"
      })
  void readsNothingAfterAmbiguousFraming(String framing) throws IOException {
    assertThat(fixture.exchangeText(fixture.head + framing + fixture.formatPost(DEPOSIT)))
        .startsWith("HTTP/1.1 400")
        .containsOnlyOnce("Connection: ");
    assertThat(fixture.submittedDays).isEmpty();
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(fixture.protocol.isFinished()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/v1/accounts/1/requests/A#1", "/a b", "/%zz", "mailto:a"})
  void rejectsAnInvalidTarget(String target) throws IOException {
    assertThat(fixture.exchangeText("GET " + target + " HTTP/1.1\r\n\r\n")).contains(" 400 ");
  }

  @Test
  void rejectsOversizedHeaders() throws IOException {
    assertThat(fixture.exchangeText(fixture.head + "A: b\r\n".repeat(2000)))
        .contains(" 400 ", "exceed 8192");
  }

  @Test
  void closesAnIdleConnection() throws IOException {
    fixture.exchangeText(fixture.formatPost(DEPOSIT));
    fixture.advanceTime(HttpProtocol.IDLE_TIMEOUT.minusMillis(1));
    assertThat(fixture.protocol.isFinished()).isFalse();
    fixture.advanceTime(Duration.ofMillis(1));
    assertThat(fixture.protocol.isFinished()).isTrue();
  }

  @Test
  void closesAConnectionWhoseRequestTrickles() {
    fixture.advanceTime(Endpoint.READ_TIMEOUT.minusMillis(1));
    fixture.sendText("GET /hea");
    fixture.advanceTime(Duration.ofMillis(1));
    assertThat(fixture.protocol.isFinished()).isTrue();
  }

  @Test
  void closesAConnectionWhoseClientNeverReads() {
    fixture.sendText("GET /openapi.yaml HTTP/1.1\r\n\r\n".repeat(1000));
    assertThat(fixture.getOutput().getSize()).isLessThan(64 << 10);
    assertThat(fixture.protocol.isReading()).isFalse();
    fixture.advanceTime(Endpoint.READ_TIMEOUT);
    assertThat(fixture.protocol.isFinished()).isTrue();
  }

  @Test
  void onlyAValidPasswordAuthenticatesAConnection() throws IOException {
    fixture.exchangeText("GET /health HTTP/1.1\r\n\r\nGET /v1/accounts/1 HTTP/1.1\r\n\r\n");
    assertThat(fixture.protocol.isAuthenticated()).isFalse();
    fixture.exchangeText(fixture.formatPost(DEPOSIT));
    assertThat(fixture.protocol.isAuthenticated()).isTrue();
  }
}
