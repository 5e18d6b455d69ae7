package dev.orderpipe.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.orderpipe.supervisor.support.Polling;
import dev.orderpipe.systemtests.GatewayFixture.Credentials;
import dev.orderpipe.systemtests.GatewayFixture.GatewayProcess;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Base64;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Calls a gateway's HTTP API. Request bodies are written with single quotes. */
final class HttpTestClient implements AutoCloseable {
  private final HttpClient client;
  private final String baseUrl;
  private final String authorization;

  HttpTestClient(GatewayProcess gateway, Credentials credentials) throws Exception {
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (gateway.keyStore() != null) {
      builder.sslContext(createTlsContext(gateway.keyStore()));
    }
    client = builder.build();
    baseUrl =
        (gateway.keyStore() == null ? "http" : "https") + "://127.0.0.1:" + gateway.httpPort();
    byte[] pair = (credentials.name() + ":" + credentials.password()).getBytes(UTF_8);
    authorization = "Basic " + Base64.getEncoder().encodeToString(pair);
  }

  JsonNode postJson(String path, String body, int expectedStatus) throws Exception {
    HttpRequest.Builder request =
        createRequest(path)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
    return new ObjectMapper().readTree(sendRequest(request, expectedStatus));
  }

  JsonNode getJson(String path, int expectedStatus) throws Exception {
    return new ObjectMapper().readTree(sendRequest(createRequest(path), expectedStatus));
  }

  Stream<String> getLines(String path) throws Exception {
    HttpResponse<Stream<String>> response =
        client.send(createRequest(path).build(), HttpResponse.BodyHandlers.ofLines());
    assertThat(response.statusCode()).isEqualTo(200);
    return response.body();
  }

  JsonNode postDeposit(int account, String id, int amount) throws Exception {
    return postJson(
        "/v1/deposits", "{'account':%d,'id':'%s','amount':%d}".formatted(account, id, amount), 200);
  }

  String getAccountField(int account, String field) throws Exception {
    return getJson("/v1/accounts/" + account, 200).get(field).asText();
  }

  void awaitStatus(String path, int expectedStatus) throws IOException {
    HttpRequest request = createRequest(path).build();
    assertThat(
            Polling.waitUntil(
                CommandProcess.TIMEOUT,
                () ->
                    client
                            .sendAsync(request, HttpResponse.BodyHandlers.discarding())
                            .join()
                            .statusCode()
                        == expectedStatus))
        .isTrue();
  }

  HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(URI.create(baseUrl + path))
        .header("Authorization", authorization)
        .timeout(CommandProcess.TIMEOUT);
  }

  String sendRequest(HttpRequest.Builder request, int expectedStatus) throws Exception {
    HttpResponse<String> response =
        client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as("status of %s", response.body()).isEqualTo(expectedStatus);
    return response.body();
  }

  /** Sends a request over TLS, closes the output, and returns everything that arrives. */
  String getAndHalfClose(String path) throws IOException {
    URI uri = URI.create(baseUrl);
    try (Socket socket =
        client.sslContext().getSocketFactory().createSocket(uri.getHost(), uri.getPort())) {
      String request =
          "GET "
              + path
              + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: "
              + authorization
              + "\r\n\r\n";
      socket.getOutputStream().write(request.getBytes(UTF_8));
      socket.shutdownOutput();
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  @Override
  public void close() {
    client.close();
  }

  private static SSLContext createTlsContext(Path keyStore) throws Exception {
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(
        KeyStore.getInstance(keyStore.toFile(), GatewayFixture.KEY_STORE_PASSWORD.toCharArray()));
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }
}
