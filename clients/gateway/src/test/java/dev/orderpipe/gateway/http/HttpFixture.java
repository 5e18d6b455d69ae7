package dev.orderpipe.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.orderpipe.client.LibraryInternals;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.auth.AccountSet;
import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.auth.Permissions;
import dev.orderpipe.gateway.auth.Privilege;
import dev.orderpipe.gateway.dispatch.Answer;
import dev.orderpipe.gateway.dispatch.BlockingPipeline;
import dev.orderpipe.gateway.net.ByteStream;
import dev.orderpipe.gateway.net.OutputBuffer;
import dev.orderpipe.gateway.net.Protocol;
import dev.orderpipe.io.Clock;
import dev.orderpipe.protocol.Reason;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;

/** One HTTP connection without a socket, on a manual clock. The current trading day is 20270108. */
final class HttpFixture implements BlockingPipeline, Protocol.Peer, ByteStream, Clock {
  static final String DEPOSIT = "{\"account\":1,\"id\":\"D\",\"amount\":1}";

  /** The cluster's next answers. Without one it accepts. */
  final Queue<Answer> answers = new ArrayDeque<>();

  final List<Integer> submittedDays = new ArrayList<>();
  final ClientRegistry clients;

  /** The request line and headers of a deposit, without those that frame its body. */
  final String head;

  final Protocol protocol;
  private final ByteBuffer input = ByteBuffer.allocate(1 << 20);
  private final OutputBuffer output = new OutputBuffer();
  private final StringBuilder receivedText = new StringBuilder();
  private long elapsedNs;

  HttpFixture(Path directory) throws IOException {
    clients = new ClientRegistry(directory);
    String password =
        clients.addClient(
            "desk", new Permissions(AccountSet.parse("1"), Set.of(Privilege.DEPOSITS)));
    head =
        "POST /v1/deposits HTTP/1.1\r\nContent-Type: application/json\r\nAuthorization: Basic %s\r\n"
            .formatted(
                Base64.getEncoder().encodeToString(("desk:" + password).getBytes(ISO_8859_1)));
    protocol = new HttpProtocol(this, new ApiHandler(clients, this), Runnable::run, this);
  }

  String formatPost(String body) {
    return head + "Content-Length: " + body.length() + "\r\n\r\n" + body;
  }

  void addResult(Reason reason, int tradingDay) {
    answers.add(Answer.fromResult(Result.create(reason, 0, tradingDay, 7, /* duplicate= */ false)));
  }

  void sendText(String text) {
    input.put(text.getBytes(ISO_8859_1));
    int earlierPosition;
    do {
      earlierPosition = input.position();
      protocol.processInput(input.flip());
      input.compact();
    } while (input.position() < earlierPosition);
  }

  String exchangeText(String text) throws IOException {
    sendText(text);
    receivedText.setLength(0);
    output.writeTo(this);
    return receivedText.toString();
  }

  void advanceTime(Duration duration) {
    elapsedNs += duration.toNanos();
    protocol.checkTimers();
  }

  @Override
  public Answer awaitAnswer(Request request) {
    submittedDays.add(LibraryInternals.getTradingDay(request));
    return Objects.requireNonNullElse(
        answers.poll(),
        Answer.fromResult(
            Result.create(
                Reason.OK, 0, LibraryInternals.getTradingDay(request), 7, /* duplicate= */ false)));
  }

  @Override
  public int getTradingDay(long account) {
    return 20270108;
  }

  @Override
  public Reason findRefusalReason() {
    return null;
  }

  @Override
  public String getAddress() {
    return "test";
  }

  @Override
  public OutputBuffer getOutput() {
    return output;
  }

  @Override
  public void resumeInput() {}

  @Override
  public boolean readBytes(ByteBuffer target) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean writeBytes(ByteBuffer source) {
    receivedText.append(ISO_8859_1.decode(source));
    return true;
  }

  @Override
  public long getMonotonicNs() {
    return elapsedNs;
  }

  @Override
  public long getEpochMicros() {
    return 0;
  }
}
