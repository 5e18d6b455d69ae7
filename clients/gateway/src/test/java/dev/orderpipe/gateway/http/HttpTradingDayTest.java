package dev.orderpipe.gateway.http;

import static dev.orderpipe.gateway.http.HttpFixture.DEPOSIT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.protocol.Reason;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpTradingDayTest {
  private HttpFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path directory) throws IOException {
    fixture = new HttpFixture(directory);
  }

  @Test
  void aRequestIsSubmittedOnceWithTheDateOfItsBody() throws IOException {
    assertThat(postDeposit(DEPOSIT)).contains(" 200 ", "\"trading_day\":0");
    assertThat(postDeposit(addDay(0))).contains(" 200 ", "\"trading_day\":0");
    fixture.addResult(Reason.DAY_CLOSED, 20270107);
    assertThat(postDeposit(addDay(20270107))).contains("rejected", "\"trading_day\":20270107");
    assertThat(fixture.submittedDays).containsExactly(0, 0, 20270107);
  }

  @ParameterizedTest
  @CsvSource({"DAY_EXPIRED, 410", "DAY_NOT_STARTED, 504", "TIMEOUT, 504", "UNAVAILABLE, 503"})
  void anUndecidedRequestGetsNoOtherDate(Reason reason, int expectedStatus) throws IOException {
    fixture.addResult(reason, 0);
    assertThat(postDeposit(DEPOSIT))
        .contains(" " + expectedStatus + " ", reason.toString())
        .doesNotContain("trading_day");
  }

  @Test
  void anAccountNamesTheDateForNewRequests() throws IOException {
    String head = fixture.head.replace("POST /v1/deposits", "GET /v1/accounts/1");
    assertThat(fixture.exchangeText(head + "\r\n")).contains("\"trading_day\":20270108");
  }

  @Test
  void aMissingPermissionIsNoDecision() throws IOException {
    assertThat(postDeposit(DEPOSIT.replace(":1,", ":2,"))).contains(" 403 ", "no decision");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -4, 20270230, Integer.MIN_VALUE})
  void rejectsAnInvalidDay(int day) throws IOException {
    assertThat(postDeposit(addDay(day))).contains(" 400 ", "trading_day must be");
  }

  private static String addDay(int day) {
    return DEPOSIT.replace("}", ",\"trading_day\":" + day + "}");
  }

  private String postDeposit(String body) throws IOException {
    return fixture.exchangeText(fixture.formatPost(body));
  }
}
