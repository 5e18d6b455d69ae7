package dev.orderpipe.stages;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A default case in a stage would process a new record type as if it were another. */
class ExhaustiveDispatchTest {
  private static final String ENUM_HEADER = "public enum RecordType {";

  @TempDir private Path outputDirectory;

  @ParameterizedTest
  @ValueSource(strings = {"order/OrderOutput", "risk/RiskStateMachine", "reply/ReplyStateMachine"})
  void stageDoesNotCompileWithAnUnhandledRecordType(String stage) throws IOException {
    String extendedEnum =
        Files.readString(getSourceFile("protocol", "record/RecordType"))
            .replace(ENUM_HEADER, ENUM_HEADER + "UNHANDLED(255, 0, Sender.CLIENT),");
    Path enumFile = Files.writeString(outputDirectory.resolve("RecordType.java"), extendedEnum);

    assertThat(compileSources(enumFile, getSourceFile("stages", stage)))
        .containsPattern(
            Path.of(stage).getFileName() + "\\.java:.*compiler\\.err\\.not\\.exhaustive");
  }

  private static Path getSourceFile(String module, String classPath) {
    return Path.of("..", module, "src/main/java/dev/orderpipe", module, classPath + ".java");
  }

  /** Returns the diagnostics of both files, as message keys that do not depend on the locale. */
  private String compileSources(Path enumFile, Path stageFile) {
    StringWriter diagnostics = new StringWriter();
    PrintWriter writer = new PrintWriter(diagnostics);
    ToolProvider.findFirst("javac")
        .orElseThrow()
        .run(
            writer,
            writer,
            "-proc:none",
            "-XDrawDiagnostics",
            "-XDcompilePolicy=simple",
            "--should-stop=ifError=FLOW",
            "--class-path=" + System.getProperty("java.class.path"),
            "-d",
            outputDirectory.toString(),
            enumFile.toString(),
            stageFile.toString());
    return diagnostics.toString();
  }
}
