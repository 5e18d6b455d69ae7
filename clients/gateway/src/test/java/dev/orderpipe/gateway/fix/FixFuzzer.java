package dev.orderpipe.gateway.fix;

import static dev.orderpipe.gateway.fix.FixFixture.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.gateway.TextMutator;
import dev.orderpipe.protocol.Reason;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The fuzz target of the FIX front end. Whatever desk-a sends, nothing throws, every output is a
 * valid message, and every submission names that client and one of its accounts.
 */
public final class FixFuzzer {
  /** Each has a MsgType, and then the body. */
  private static final List<String> TEMPLATES =
      List.of(
          "D" + FixFixture.ORDER,
          "D97=Y|15=EUR|231=1.0|354=3|355=a|b|" + FixFixture.ORDER.replace("-12", "-10"),
          "F1=1|11=C|41=A|37=20270108-1-A|55=IBM|54=1|60=" + NOW,
          "q1=2|11=M|530=7|60=" + NOW,
          "H1=2|11=A|55=IBM|54=2",
          "0",
          "1112=a",
          "27=1|16=0",
          "345=1",
          "443=Y|122=" + NOW + "|123=Y|36=9",
          "436=5",
          "5",
          "A141=Y");

  private static FixFuzzer instance;

  private final FixFixture fixture;
  int submissionCount;

  FixFuzzer(Path directory) throws IOException {
    fixture = new FixFixture(directory);
  }

  /** Jazzer's entry point. */
  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    if (instance == null) {
      instance = new FixFuzzer(Files.createTempDirectory(Path.of("."), "clients"));
    }
    instance.checkInput(input);
  }

  void checkInput(byte[] input) {
    TextMutator mutator = new TextMutator(input);
    fixture.restartGateway();
    while (mutator.hasInput()) {
      TestConnection connection = fixture.openConnection();
      String version = mutator.selectElement(List.of("FIX.4.4", "FIX.4.4", "FIX.4.2"));
      connection.sendText(
          TestConnection.frameFields(version, mutator.mutateText(fixture.formatLogon())));
      for (int number = 2; mutator.hasInput() && !connection.protocol.isFinished(); ) {
        String template = mutator.selectElement(TEMPLATES);
        String text =
            TestConnection.frameFields(
                version,
                mutator.mutateText(
                    TestConnection.addHeader(template.charAt(0), number, template.substring(1))));
        connection.sendText(mutator.selectIndex(8) == 7 ? mutator.mutateText(text) : text);
        number += mutator.selectElement(List.of(1, 1, 1, 1, 1, 0, -1, 2));
        answerSubmissions(mutator);
        fixture.advanceTime(Duration.ofSeconds(mutator.selectIndex(64) == 63 ? 50 : 0), connection);
        checkOutput(connection);
      }
    }
  }

  private void answerSubmissions(TextMutator mutator) {
    while (!fixture.pipeline.calls.isEmpty()) {
      FakePipeline.Call call = fixture.pipeline.calls.element();
      assertThat(call.account()).isBetween(1L, 2L);
      assertThat(call.recordText())
          .satisfiesAnyOf(
              text -> assertThat(text).contains("desk-a"),
              _ -> assertThat(call.isQuery()).isTrue());
      submissionCount++;
      fixture.pipeline.answerCall(
          call.tradingDay(),
          mutator.selectElement(List.of(Reason.values())),
          mutator.selectIndex(2) == 1);
    }
  }

  private static void checkOutput(TestConnection connection) {
    String message;
    while ((message = connection.pollMessage(/* checksDictionary= */ true)) != null) {
      assertThat(message).containsAnyOf("|56=desk-a|", "|35=5|");
    }
  }
}
