package dev.orderpipe.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.LibraryInternals;
import dev.orderpipe.client.Page;
import dev.orderpipe.client.Position;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.auth.AccountSet;
import dev.orderpipe.gateway.auth.Permissions;
import dev.orderpipe.gateway.auth.Privilege;
import dev.orderpipe.gateway.dispatch.DispatchResult;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.protocol.record.OrderCapacity;
import dev.orderpipe.protocol.record.RejectSubject;
import dev.orderpipe.protocol.record.Side;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The broker's requests over HTTP. */
class HttpBrokerTest {
  private static final long ACCOUNT = AccountIds.parse("ACME:1");
  private static final BigDecimal HALF = new BigDecimal("0.5");

  @TempDir private Path directory;

  static Stream<Arguments> listSubmissions() {
    return Stream.of(
        Arguments.of(
            "busts",
            Privilege.VENUE_EVENTS,
            ",'order_id':'A','symbol':'X','side':'sell','quantity':0.5,'price':'0.5'",
            new Request().setBust(ACCOUNT, "I", "A", "X", Side.SELL, HALF, HALF)),
        Arguments.of(
            "venue-cancels",
            Privilege.VENUE_EVENTS,
            ",'order_id':'A','order_day':20270107",
            new Request().setVenueCancel(ACCOUNT, "I", "A").setOrderDay(20270107)),
        Arguments.of(
            "venue-replaces",
            Privilege.VENUE_EVENTS,
            ",'order_id':'R'",
            new Request().setVenueReplace(ACCOUNT, "I", "R")),
        Arguments.of(
            "venue-rejects",
            Privilege.VENUE_EVENTS,
            ",'order_id':'A','reject_subject':'cancel'",
            new Request().setVenueReject(ACCOUNT, "I", "A", RejectSubject.CANCEL)),
        Arguments.of(
            "accounts",
            Privilege.ACCOUNT_CHANGES,
            ",'account_type':'cash'",
            new Request().setOpenAccount(ACCOUNT, "I", AccountType.CASH)),
        Arguments.of(
            "account-statuses",
            Privilege.ACCOUNT_CHANGES,
            ",'account_status':'closing_only'",
            new Request().setAccountStatus(ACCOUNT, "I", AccountStatus.CLOSING_ONLY)),
        Arguments.of(
            "balances",
            Privilege.LOADS,
            ",'amount':0,'trader':'ann','capacity':'agency','transact_time':'1970-01-01T01:00:01.000002+01:00'",
            new Request()
                .setBalance(ACCOUNT, "I", 0)
                .setTrader("ann")
                .setCapacity(OrderCapacity.AGENCY)
                .setTransactTimeMicros(1_000_002)),
        Arguments.of(
            "positions",
            Privilege.LOADS,
            ",'symbol':'X','side':'sell_short','quantity':'0.5'",
            new Request().setPosition(ACCOUNT, "I", "X", Side.SELL_SHORT, HALF)));
  }

  @ParameterizedTest
  @MethodSource("listSubmissions")
  void needsExactlyItsOwnPermission(
      String resource, Privilege privilege, String fields, Request expected) throws IOException {
    HttpFixture denied = createFixture("denied", EnumSet.complementOf(EnumSet.of(privilege)));
    assertThat(denied.exchangePost(resource, formatBody(fields))).contains(" 403 ");
    assertThat(denied.submittedRequests).isEmpty();

    HttpFixture fixture = createFixture("permitted", Set.of(privilege));
    assertThat(fixture.exchangePost(resource, formatBody(fields))).contains(" 200 ");
    assertThat(LibraryInternals.copyRecord(fixture.submittedRequests.getFirst()))
        .isEqualTo(LibraryInternals.copyRecord(expected.setClient("desk")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "'quantity':1.0000001,'price':1; quantity: 1.0000001 has more than 6 decimals",
        "'quantity':1,'price':1,'order_type':'market'; price must be absent",
        "'quantity':1; price is missing",
        "'quantity':1,'price':1,'time_in_force':'fok'; time_in_force must be one of day, gtc, ioc",
        "'quantity':1,'price':1,'transact_time':'+999999999-01-01T00:00:00Z'; transact_time must"
            + " be",
        "'quantity':1,'price':1,'stop':1; unknown field"
      })
  void aBadOrderIsNamedAndAudited(String fields, String expectedError) throws IOException {
    HttpFixture fixture = createFixture("desk", Set.of());

    assertThat(fixture.exchangePost("orders", formatBody(",'symbol':'X','side':'buy'," + fields)))
        .contains(" 400 ", expectedError);
    assertThat(fixture.rejections)
        .singleElement()
        .satisfies(
            row -> {
              assertThat(List.of(row.account(), row.id(), row.symbol(), row.side(), row.client()))
                  .containsExactly(ACCOUNT, "I", "X", Side.BUY, "desk");
              assertThat(row.cause()).contains(expectedError);
            });
  }

  @Test
  void referencePricesGoToEveryPartitionAndAreAcceptedOnlyIfAllAre() throws IOException {
    String body = "{\"prices\":{\"IBM\":190,\"BRK/B\":\"0.60125\"}}";
    assertThat(createFixture("denied", Set.of()).exchangePost("reference-prices", body))
        .contains(" 403 ");

    HttpFixture fixture = createFixture("desk", Set.of(Privilege.REFERENCE_PRICES));
    assertThat(fixture.exchangePost("reference-prices", body.replace("0.60125", "0")))
        .contains(" 400 ", "the price of BRK/B");
    assertThat(fixture.exchangePost("reference-prices", body)).contains(" 200 ", "accepted");
    assertThat(fixture.submittedRequests).hasSize(2);

    fixture.addResult(Reason.OVERLOADED, 0);
    fixture.addResult(Reason.TOO_MANY_INSTRUMENTS, 0);
    assertThat(fixture.exchangePost("reference-prices", body)).contains(" 503 ");
  }

  @Test
  void aListJoinsTheClustersPagesAndOmitsThemAfterAFailure() throws IOException {
    HttpFixture fixture = createFixture("desk", Set.of());
    addPositionPage(fixture, 1, 5);
    addPositionPage(fixture, 0, 6);
    addPositionPage(fixture, PageCollector.TARGET_ENTRY_COUNT, -1);
    String response = fixture.exchangeGet("accounts/ACME:1/positions");
    assertThat(response)
        .contains(
            "\"side\":\"sell_short\",\"quantity\":0.5", "\"next_cursor\":\"18446744073709551615\"");
    assertThat(response.split("symbol", -1)).hasSize(PageCollector.TARGET_ENTRY_COUNT + 2);

    addPositionPage(fixture, 1, 0);
    assertThat(fixture.exchangeGet("accounts/ACME:1/positions?cursor=18446744073709551615"))
        .contains("symbol")
        .doesNotContain("next_cursor");
    assertThat(LibraryInternals.copyRecord(fixture.submittedRequests.getLast()))
        .isEqualTo(LibraryInternals.copyRecord(new Request().setPositionsQuery(ACCOUNT, -1)));

    addPositionPage(fixture, 1, 5);
    fixture.addResult(Reason.TIMEOUT, 0);
    assertThat(fixture.exchangeGet("accounts/ACME:1/positions")).contains(" 504 ");
    assertThat(fixture.exchangeGet("accounts/OTHER:1/orders")).contains(" 403 ");
  }

  @ParameterizedTest
  @EnumSource
  void theOpenApiFileHasExactlyTheFieldsOfASubmission(Submission submission) throws IOException {
    String description =
        createFixture("desk", Set.of())
            .exchangeText("GET /openapi.yaml HTTP/1.1\r\nHost: a\r\n\r\n");
    String schema =
        findGroups("(?s)\n  " + submission.path + ":\n.*?schemas/(\\w+)", description).getFirst();
    String properties =
        findGroups("(?s)\n    " + schema + ":\n.*?properties:(.*?)\n    \\w", description)
            .getFirst();

    assertThat(findGroups("\n        (\\w+):", properties))
        .containsExactlyInAnyOrderElementsOf(submission.fieldNames);
  }

  private static List<String> findGroups(String regex, String text) {
    return Pattern.compile(regex).matcher(text).results().map(match -> match.group(1)).toList();
  }

  private static void addPositionPage(HttpFixture fixture, int entryCount, long nextCursor) {
    Result result = Result.create(Reason.OK, 0, 0, 7, /* duplicate= */ false);
    LibraryInternals.setPositions(
        result,
        new Page<>(
            Collections.nCopies(entryCount, new Position("X", true, HALF, HALF, 1)), nextCursor));
    fixture.answers.add(DispatchResult.fromResult(result));
  }

  private HttpFixture createFixture(String name, Set<Privilege> privileges) throws IOException {
    return new HttpFixture(
        directory.resolve(name), new Permissions(AccountSet.parse("ACME:*"), privileges));
  }

  private static String formatBody(String fields) {
    return ("{'account':'acme:1','id':'I'" + fields + "}").replace('\'', '"');
  }
}
