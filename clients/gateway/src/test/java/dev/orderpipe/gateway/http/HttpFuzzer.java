package dev.orderpipe.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.orderpipe.client.GatewayRejection;
import dev.orderpipe.client.LibraryInternals;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.FieldList;
import dev.orderpipe.gateway.TextMutator;
import dev.orderpipe.gateway.auth.AccountSet;
import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.auth.Permissions;
import dev.orderpipe.gateway.auth.Privilege;
import dev.orderpipe.gateway.dispatch.DispatchResult;
import dev.orderpipe.gateway.dispatch.SharedPipeline;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.RecordType;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The fuzz target of the HTTP front end, behind {@link RequestAssembler}. Nothing throws, every
 * response is JSON, an error follows no execution, and every submission is within the client's
 * permissions.
 */
public final class HttpFuzzer implements SharedPipeline {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** Each has a path, and then the further fields of a POST. */
  private static final List<String> TEMPLATES =
      List.of(
          "orders ,'symbol':'X','side':'buy','quantity':1e1,'price':'2.5'",
          "cancels ,'order_id':'B','trading_day':20270108",
          "mass-cancels ",
          "deposits ,'amount':1.5",
          "withdrawals ,'amount':1",
          "fills ,'order_id':'B','quantity':1,'price':1,'order_day':20270107",
          "accounts/1",
          "accounts/2/requests/A?trading_day=20270107",
          "accounts/2/orders/a%2Fb");

  private static HttpFuzzer instance;

  private final ApiHandler handler;
  private final String authorization;
  private TextMutator mutator;
  private boolean hasExecuted;
  int submissionCount;

  HttpFuzzer(Path directory) throws IOException {
    ClientRegistry clients = new ClientRegistry(directory);
    String password =
        clients.addClient(
            "desk",
            new Permissions(AccountSet.parse("1-2"), Set.of(Privilege.DEPOSITS, Privilege.FILLS)));
    authorization =
        "Basic " + Base64.getEncoder().encodeToString(("desk:" + password).getBytes(UTF_8));
    handler = HttpFixture.createHandler(clients, this);
  }

  /** Jazzer's entry point. */
  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    if (instance == null) {
      instance = new HttpFuzzer(Files.createTempDirectory(Path.of("."), "clients"));
    }
    instance.checkInput(input);
  }

  void checkInput(byte[] input) throws IOException {
    mutator = new TextMutator(input);
    while (mutator.hasInput()) {
      try {
        hasExecuted = false;
        Response response = HttpFixture.getResponse(handler, createRequest());
        assertThat(MAPPER.readTree(response.body()).has("error") && hasExecuted).isFalse();
      } catch (URISyntaxException _) {
        // RequestAssembler rejects such a request.
      }
    }
  }

  @Override
  public void submitCall(Request request, Consumer<DispatchResult> listener) {
    listener.accept(createAnswer(request));
  }

  private DispatchResult createAnswer(Request request) {
    assertThat(LibraryInternals.getAccount(request)).isBetween(1L, 2L);
    assertThat(LibraryInternals.getType(request))
        .isNotIn(RecordType.WITHDRAWAL, RecordType.SETTLEMENT);
    submissionCount++;
    Reason reason = mutator.selectElement(List.of(Reason.values()));
    hasExecuted |= reason.outcome() == Outcome.ACCEPTED;
    return DispatchResult.fromResult(Result.create(reason, 0, 3, 7, /* duplicate= */ false));
  }

  @Override
  public void recordRejection(GatewayRejection rejection) {
    assertThat(FieldList.encodeRecord(() -> new Request().setGatewayRejection(rejection)))
        .isPresent();
  }

  @Override
  public long findHistoryId(int partition, long sequence) {
    return 0;
  }

  @Override
  public int getPartitionCount() {
    return 1;
  }

  @Override
  public int getTradingDay(long account) {
    return 2;
  }

  @Override
  public Reason findRefusalReason() {
    return null;
  }

  private ApiRequest createRequest() throws URISyntaxException {
    String[] parts = mutator.selectElement(TEMPLATES).split(" ", 2);
    boolean isPost = parts.length == 2;
    String body = isPost ? ("{'account':1,'id':'A'" + parts[1] + "}").replace('\'', '"') : "";
    boolean altersHeaders = mutator.selectIndex(8) == 7;
    return new ApiRequest(
        isPost ? "POST" : "GET",
        new URI("/v1/" + mutator.mutateText(parts[0])),
        altersHeaders ? mutator.mutateText(authorization) : authorization,
        altersHeaders ? mutator.mutateText(Response.JSON) : Response.JSON,
        "",
        mutator.mutateText(body).getBytes(ISO_8859_1));
  }
}
