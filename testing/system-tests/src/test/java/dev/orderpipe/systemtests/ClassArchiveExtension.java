package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.supervisor.process.JavaCommands;
import dev.orderpipe.supervisor.support.FileTrees;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Gives all child processes a class data archive, as the launcher script does. An archive needs
 * jars, so it is built under {@code mvn verify} but not under {@code mvn test}.
 */
public final class ClassArchiveExtension implements BeforeAllCallback {
  private static final String CLASS_PATH_PROPERTY = "java.class.path";

  @Override
  public void beforeAll(ExtensionContext context) throws IOException, InterruptedException {
    List<String> entries =
        Stream.of(System.getProperty(CLASS_PATH_PROPERTY).split(File.pathSeparator))
            .filter(entry -> !entry.endsWith("test-classes") && Files.exists(Path.of(entry)))
            .toList();
    if (System.getProperty(JavaCommands.CLASS_ARCHIVE_PROPERTY) != null
        || !entries.stream().allMatch(entry -> entry.endsWith(".jar"))) {
      return;
    }
    Path directory = Files.createTempDirectory("class-archive-");
    context
        .getRoot()
        .getStore(ExtensionContext.Namespace.GLOBAL)
        .put(directory, (AutoCloseable) () -> FileTrees.deleteTree(directory));
    System.setProperty(CLASS_PATH_PROPERTY, String.join(File.pathSeparator, entries));
    System.setProperty(JavaCommands.CLASS_ARCHIVE_PROPERTY, buildArchive(directory).toString());
  }

  private static Path buildArchive(Path directory) throws IOException, InterruptedException {
    Path archive = directory.resolve("classes.jsa");
    Path outputFile = directory.resolve("training.out");
    Process training =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:+UseSerialGC",
                "-XX:-UseCompressedOops",
                "-XX:TieredStopAtLevel=1",
                "-XX:ArchiveClassesAtExit=" + archive,
                "--class-path=" + System.getProperty(CLASS_PATH_PROPERTY),
                "dev.orderpipe.cli.ClassArchiveTraining",
                directory.resolve("cluster").toString())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    assertThat(training.waitFor()).as(Files.readString(outputFile)).isZero();
    return archive;
  }
}
