package dev.orderpipe.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.orderpipe.client.GatewayRejection;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.CapturedLog;
import dev.orderpipe.gateway.FieldList;
import dev.orderpipe.gateway.FieldList.Field;
import dev.orderpipe.gateway.FieldMutator;
import dev.orderpipe.gateway.TextMutator;
import dev.orderpipe.gateway.auth.AccountSet;
import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.auth.Permissions;
import dev.orderpipe.gateway.auth.Privilege;
import dev.orderpipe.gateway.dispatch.DispatchResult;
import dev.orderpipe.gateway.dispatch.SharedPipeline;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * The fuzz target for the meaning of well-formed HTTP requests. Exactly those with wrong
 * credentials get status 401, each submission equals an {@link ExpectedHttpRequest}, the response
 * reports an acceptance exactly if there was one, and the log has no password.
 */
public final class HttpRequestFuzzer implements SharedPipeline {
  /** Each has a method, a resource and fields. */
  private static final List<String> TEMPLATES =
      List.of(
          "POST orders account=1|id=A|symbol=X|side=buy|quantity=10|price=2.5",
          "POST cancels account=2|id=B|order_id=A|trading_day=20270108",
          "POST mass-cancels account=1|id=C",
          "POST deposits account=2|id=D|amount=1.5",
          "POST withdrawals account=1|id=E|amount=1",
          "POST settlements account=1|id=F|amount=0.0125",
          "POST fills account=1|id=G|order_id=A|quantity=3|price=4|order_day=20270107",
          "POST orders"
              + " account=1|id=H|symbol=X|side=sell_short|quantity=0.5|order_type=market|time_in_force=ioc",
          "POST replaces account=1|id=I|order_id=A|quantity=3|price=0.60125|order_day=20270107",
          "POST busts account=1|id=J|order_id=A|symbol=X|side=buy|quantity=3|price=4",
          "GET accounts account=1",
          "GET requests account=2|id=A|trading_day=20270107",
          "GET orders account=1|id=A");

  private static final String EXTRA_FIELDS = "account=3|trading_day=20270107|client=desk-b";
  private static final Pattern JSON_NUMBER =
      Pattern.compile("-?(0|[1-9][0-9]*)(\\.[0-9]+)?([eE][+-]?[0-9]+)?");

  private static HttpRequestFuzzer instance;

  /** The cluster's answers to the submissions for the current request. */
  private final List<Reason> reasons = new ArrayList<>();

  private final List<GatewayRejection> rejections = new ArrayList<>();
  private final ApiHandler handler;
  private final String password;
  private TextMutator mutator;
  private ExpectedHttpRequest expected;
  int acceptanceCount;
  int wrongCredentialsCount;

  HttpRequestFuzzer(Path directory) throws IOException {
    ClientRegistry clients = new ClientRegistry(directory);
    Set<Privilege> privileges = EnumSet.complementOf(EnumSet.of(Privilege.WITHDRAWALS));
    password = clients.addClient("desk-a", new Permissions(AccountSet.parse("1-2"), privileges));
    clients.addClient("desk-b", new Permissions(AccountSet.parse("3"), privileges));
    handler = HttpFixture.createHandler(clients, this);
  }

  /** Jazzer's entry point. */
  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    if (instance == null) {
      instance = new HttpRequestFuzzer(Files.createTempDirectory(Path.of("."), "clients"));
    }
    instance.checkInput(input);
  }

  void checkInput(byte[] input) throws IOException {
    mutator = new TextMutator(input);
    FieldMutator fieldMutator = new FieldMutator(mutator, EXTRA_FIELDS, password);
    String validCredentials = "desk-a:" + password;
    while (mutator.hasInput()) {
      String[] parts = mutator.selectElement(TEMPLATES).split(" ", 3);
      expected =
          new ExpectedHttpRequest(
              parts[0].equals("POST"), parts[1], fieldMutator.mutateFields(parts[2]));
      String credentials =
          mutator.selectIndex(4) < 3
              ? validCredentials
              : fieldMutator.mutateFields("name=desk-a|password=" + password).fields().stream()
                  .map(Field::value)
                  .collect(joining(":"));
      String token = Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8));
      reasons.clear();
      rejections.clear();
      try (CapturedLog log = new CapturedLog()) {
        Response response = HttpFixture.getResponse(handler, encodeRequest(parts[0], token));
        checkResponse(response, credentials.equals(validCredentials));
        log.checkOmitsSecret(password);
        log.checkOmitsSecret(token);
      }
    }
  }

  @Override
  public void submitCall(Request request, Consumer<DispatchResult> listener) {
    listener.accept(createAnswer(request));
  }

  private DispatchResult createAnswer(Request request) {
    assertThat(FieldList.encodeRecord(() -> request))
        .as("the submission for %s", expected)
        .isEqualTo(expected.encodeContent());
    assertThat(reasons).as("the earlier submissions").isEmpty();
    reasons.add(
        mutator.selectIndex(2) == 0 ? Reason.OK : mutator.selectElement(List.of(Reason.values())));
    return DispatchResult.fromResult(
        Result.create(reasons.getLast(), 0, 2, 7, /* duplicate= */ false));
  }

  @Override
  public void recordRejection(GatewayRejection rejection) {
    rejections.add(rejection);
  }

  @Override
  public long findHistoryId(int partition, long sequence) {
    return 0;
  }

  @Override
  public int getPartitionCount() {
    return 2;
  }

  @Override
  public int getTradingDay(long account) {
    return 2;
  }

  @Override
  public Reason findRefusalReason() {
    return null;
  }

  private void checkResponse(Response response, boolean hasValidCredentials) {
    boolean isOrder =
        expected.isPost() && List.of("orders", "replaces").contains(expected.resource());
    boolean isTransmitted =
        !reasons.isEmpty()
            && (reasons.getLast().outcome() != Outcome.REFUSED
                || reasons.getLast() == Reason.RECONCILING
                || reasons.getLast() == Reason.WRONG_PARTITION);
    assertThat(rejections)
        .as("the audit's rows for %s", expected)
        .hasSize(hasValidCredentials && isOrder && !isTransmitted ? 1 : 0);
    if (!hasValidCredentials) {
      wrongCredentialsCount++;
      assertThat(reasons).isEmpty();
      assertThat(response.status()).isEqualTo(401);
    } else if (reasons.isEmpty()) {
      assertThat(response.status()).as("the status for %s", expected).isIn(400, 403, 404);
    } else if (expected.isPost() && reasons.getLast().outcome() == Outcome.ACCEPTED) {
      acceptanceCount++;
      assertThat(response.status()).isEqualTo(200);
      assertThat(response.body()).contains("\"outcome\":\"accepted\"");
    } else if (expected.isPost()) {
      assertThat(response.body()).doesNotContain("\"outcome\":\"accepted\"");
    }
  }

  private ApiRequest encodeRequest(String method, String token) {
    return new ApiRequest(
        method,
        URI.create("/v1/" + (expected.isPost() ? expected.resource() : formatQueryPath())),
        "Basic " + token,
        Response.JSON,
        "",
        (expected.isPost() ? formatBody() : "").getBytes(UTF_8));
  }

  private String formatBody() {
    return expected.fields().fields().stream()
        .map(field -> "\"" + field.name() + "\":" + formatJsonValue(field.value()))
        .collect(joining(",", "{", "}"));
  }

  private String formatJsonValue(String value) {
    boolean isNumber = JSON_NUMBER.matcher(value).matches() && mutator.selectIndex(2) == 0;
    return isNumber ? value : TextNode.valueOf(value).toString();
  }

  /** The fields that are not part of the path become query parameters. */
  private String formatQueryPath() {
    List<Field> fields = new ArrayList<>(expected.fields().fields());
    String path = "accounts/" + removePathSegment(fields, "account");
    if (!expected.resource().equals("accounts")) {
      path += "/" + expected.resource() + "/" + removePathSegment(fields, "id");
    }
    return fields.stream()
        .map(field -> field.name() + "=" + encodeUriComponent(field.value()))
        .collect(joining("&", path + "?", ""));
  }

  private static String removePathSegment(List<Field> fields, String name) {
    int index = fields.stream().map(Field::name).toList().indexOf(name);
    return index < 0 ? "" : encodeUriComponent(fields.remove(index).value());
  }

  private static String encodeUriComponent(String value) {
    return URLEncoder.encode(value, UTF_8).replace("+", "%20");
  }
}
