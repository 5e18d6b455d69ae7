package dev.orderpipe.gateway.fix;

import static dev.orderpipe.gateway.fix.FixFixture.NOW;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.CapturedLog;
import dev.orderpipe.gateway.FieldList;
import dev.orderpipe.gateway.FieldMutator;
import dev.orderpipe.gateway.TextMutator;
import dev.orderpipe.protocol.Outcome;
import dev.orderpipe.protocol.Reason;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The fuzz target for the meaning of well-framed FIX messages. Nothing is submitted without the
 * password, each submission equals an {@link ExpectedFixRequest}, each request gets one valid
 * answer, only the cluster's acceptance is reported as one, and the log has no password.
 */
public final class FixRequestFuzzer {
  /** Each has a MsgType, and then the body. */
  private static final List<String> TEMPLATES =
      List.of(
          "D" + FixFixture.ORDER,
          "D1=2|11=B|55=X|54=2|38=7|40=2|44=0.0125|59=0|231=1|97=Y|60=20270108-10:00:00",
          "F1=2|11=C|41=B|55=X|54=2|60=" + NOW,
          "F37=20270108-2-B|11=G|41=B|55=X|54=2|60=" + NOW,
          "q1=1|11=D|530=7|60=" + NOW,
          "H1=1|11=E|55=X|54=1",
          "D1=1|11=H|55=X|54=5|38=0.5|40=1|59=1|60=20270108-10:00:00.000001",
          "G1=1|11=I|41=A|55=X|54=1|38=5|40=2|44=0.60125|60=" + NOW,
          "G37=20270107-2-B|11=J|41=I|55=X|54=2|38=5|40=2|44=3|60=" + NOW,
          "E1=1|11=F|41=A");

  private static final String EXTRA_FIELDS =
      "1=3|49=desk-b|115=desk-b|43=Y|97=Y|37=20270107-2-B|55=Y|59=3|99=2|231=100|15=USD|58=a|554=a|925=a";
  private static final Pattern PENDING_REPORT =
      Pattern.compile("\\|35=8\\|.*\\|58=(refused|unknown): ");
  private static final int MAX_BATCH_SIZE = 4;

  private static FixRequestFuzzer instance;

  private final Map<Long, ExpectedFixRequest> requestsByNumber = new HashMap<>();
  private final Set<String> acceptedRecords = new HashSet<>();
  private final FixFixture fixture;
  private TextMutator mutator;
  private FieldMutator fieldMutator;
  int acceptanceCount;
  int wrongCredentialsCount;

  FixRequestFuzzer(Path directory) throws IOException {
    fixture = new FixFixture(directory);
  }

  /** Jazzer's entry point. */
  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    if (instance == null) {
      instance = new FixRequestFuzzer(Files.createTempDirectory(Path.of("."), "clients"));
    }
    instance.checkInput(input);
  }

  void checkInput(byte[] input) {
    mutator = new TextMutator(input);
    fieldMutator = new FieldMutator(mutator, EXTRA_FIELDS, fixture.password);
    while (mutator.hasInput()) {
      try (CapturedLog log = new CapturedLog()) {
        fixture.pipeline.partitionCount = 1 + mutator.selectIndex(2);
        fixture.restartGateway();
        checkConnection(fixture.openConnection());
        assertThat(log.isEmpty()).as("the log of a connection is empty").isFalse();
        log.checkOmitsSecret(fixture.password);
      }
    }
  }

  private void checkConnection(TestConnection connection) {
    FieldList logon = fieldMutator.mutateFields(fixture.formatLogon());
    connection.sendFields(formatFields(logon));
    String answer = connection.pollMessage(/* checksDictionary= */ false);
    if (!logon.listValues("49").equals(List.of("desk-a"))
        || !logon.listValues("554").equals(List.of(fixture.password))) {
      wrongCredentialsCount++;
      assertThat(answer).contains("|35=5|");
    }
    if (answer.contains("|35=5|")) {
      connection.sendMessage('D', 2, FixFixture.ORDER);
      assertThat(fixture.pipeline.calls).isEmpty();
      connection.expectNoMessage();
      return;
    }
    int number = 2;
    do {
      requestsByNumber.clear();
      for (int count = 1 + mutator.selectIndex(MAX_BATCH_SIZE); count > 0; count--) {
        sendRequest(connection, number++);
      }
      acceptedRecords.clear();
      do {
        answerSubmissions();
        // The requests that have a pending report are submitted again.
        fixture.pipeline.refusal = null;
        fixture.advanceTime(Duration.ofMillis(100));
      } while (!fixture.pipeline.calls.isEmpty());
      checkAnswers(connection);
    } while (mutator.selectIndex(8) != 0);
    // The cause of a disconnection is logged.
    String logout = TestConnection.addHeader('5', number, "58=" + fixture.password);
    connection.sendFields(formatFields(fieldMutator.mutateFields(logout)));
  }

  private void sendRequest(TestConnection connection, int number) {
    String template = mutator.selectElement(TEMPLATES);
    ExpectedFixRequest request =
        new ExpectedFixRequest(
            template.charAt(0), fieldMutator.mutateFields(template.substring(1)));
    requestsByNumber.put((long) number, request);
    int earlierCallCount = fixture.pipeline.calls.size();
    selectRefusal();
    connection.sendMessage(request.type(), number, formatFields(request.body()));
    assertThat(
            fixture.pipeline.calls.stream()
                .skip(earlierCallCount)
                .map(FakePipeline.Call::recordText))
        .as("the submissions for %s", request)
        .hasSizeLessThanOrEqualTo(2)
        .doesNotHaveDuplicates()
        .isSubsetOf(request.listPermittedRecords());
  }

  /** Answers in any order. An answer may cause further submissions. */
  private void answerSubmissions() {
    List<String> permittedRecords =
        requestsByNumber.values().stream()
            .flatMap(request -> request.listPermittedRecords().stream())
            .toList();
    while (!fixture.pipeline.calls.isEmpty()) {
      FakePipeline.Call call = mutator.selectElement(List.copyOf(fixture.pipeline.calls));
      fixture.pipeline.calls.remove(call);
      assertThat(permittedRecords).as("%s", requestsByNumber).contains(call.recordText());
      Reason reason =
          mutator.selectIndex(2) == 0 ? Reason.OK : mutator.selectElement(List.of(Reason.values()));
      if (reason.outcome() == Outcome.ACCEPTED) {
        acceptedRecords.add(call.recordText());
      }
      selectRefusal();
      call.listener()
          .onResult(Result.create(reason, 0, call.tradingDay(), 7, mutator.selectIndex(4) == 3));
    }
  }

  private void checkAnswers(TestConnection connection) {
    List<List<String>> answeredIds = new ArrayList<>();
    String text;
    while ((text = connection.pollMessage(/* checksDictionary= */ true)) != null) {
      if (PENDING_REPORT.matcher(text).find()) {
        continue;
      }
      FieldList answer = FieldMutator.parseFields(text);
      ExpectedFixRequest rejected = requestsByNumber.get(answer.getLongOrDefault("45", 0));
      answeredIds.add((rejected == null ? answer : rejected.body()).listValues("11"));
      if (text.contains("|150=0|")
          || text.contains("|150=4|")
          || text.contains("|150=5|")
          || text.contains("|531=7|")) {
        checkAcceptance(answer);
      }
    }
    assertThat(answeredIds)
        .as("the ClOrdIDs of the final answers to %s", requestsByNumber)
        .containsExactlyInAnyOrderElementsOf(
            requestsByNumber.values().stream()
                .map(request -> request.body().listValues("11"))
                .toList());
  }

  private void checkAcceptance(FieldList report) {
    acceptanceCount++;
    assertThat(requestsByNumber.values())
        .as("the accepted request for %s", report)
        .filteredOn(request -> request.body().listValues("11").equals(report.listValues("11")))
        .anyMatch(request -> request.encodeContent().filter(acceptedRecords::contains).isPresent());
  }

  private void selectRefusal() {
    fixture.pipeline.refusal = mutator.selectIndex(16) == 15 ? Reason.OVERLOADED : null;
  }

  private static String formatFields(FieldList list) {
    return list.fields().stream()
        .map(field -> field.name() + "=" + field.value())
        .collect(joining("|"));
  }
}
