package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.orderpipe.cli.Main;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/**
 * Reads commands from the manual, and runs them on one machine. The {@code *ProcedureTest} classes
 * cover the procedures that need several machines or a damaged disk.
 */
class ManualCommandsTest {
  /** A subcommand and its arguments, up to the end of the line or of the inline code. */
  private static final Pattern INVOCATION =
      Pattern.compile("(?:\\./|`)orderpipe ([a-z][a-z-]*)([^`'#|\n]*)");

  private static final Pattern OPTION = Pattern.compile(" (--[a-z-]+)");

  /** In UTC. After a later start, the date could end while the tutorial runs. */
  private static final LocalTime LATEST_TUTORIAL_START = LocalTime.of(23, 55);

  @TempDir Path directory;

  @Test
  void everyCommandAndOptionOfTheManualExists() throws IOException {
    Map<String, CommandLine> subcommands = Main.createCommandLine().getSubcommands();
    List<Path> pages = new ArrayList<>(List.of(ManualPage.ROOT_DIRECTORY.resolve("README.md")));
    try (Stream<Path> paths = Files.walk(ManualPage.ROOT_DIRECTORY.resolve("docs"))) {
      paths.filter(path -> path.toString().endsWith(".md")).forEach(pages::add);
    }
    int invocationCount = 0;

    for (Path page : pages) {
      for (Matcher call = INVOCATION.matcher(Files.readString(page)); call.find(); ) {
        CommandLine subcommand = subcommands.get(call.group(1));
        assertThat(subcommand).as("%s: %s", page, call.group()).isNotNull();
        assertThat(OPTION.matcher(call.group(2)).results().map(option -> option.group(1)))
            .as("%s: %s", page, call.group())
            .isSubsetOf(subcommand.getCommandSpec().optionsMap().keySet());
        invocationCount++;
      }
    }

    assertThat(invocationCount).isGreaterThan(pages.size());
  }

  @Test
  void readmeRunsACluster() throws IOException {
    try (ManualShell shell = new ManualShell(directory)) {
      runSections(shell, "README.md", "Run a cluster");
    }
  }

  @Test
  void tutorialHasTheOutputThatItShows() throws IOException {
    assumeTrue(LocalTime.now(ZoneOffset.UTC).isBefore(LATEST_TUTORIAL_START));
    try (ManualShell shell = new ManualShell(directory)) {
      shell.runCommands(ManualPage.read("docs/tutorial.md"));
    }
  }

  @Test
  void operatingProceduresKeepTheBalance() throws IOException {
    try (ManualShell shell = new ManualShell(directory)) {
      shell.runCommand("./orderpipe init DIR && ./orderpipe up DIR");
      shell.runCommand("./orderpipe add-client DIR desk-1 --accounts 17");

      shell.runCommands(ManualPage.read("docs/integrating/request-files.md"));
      shell.runCommands(ManualPage.read("docs/operating/operations.md"));
      shell.runCommands(ManualPage.read("docs/operating/audit.md"));
      shell.runCommands(ManualPage.read("docs/operating/security.md"));
      shell.runCommands(ManualPage.read("docs/operating/upgrading.md"));
      runSections(shell, "docs/operating/backup.md", "Take a backup");
      shell.runCommand("./orderpipe down DIR && rm -r DIR/data/risk-*");
      shell.runCommand("./orderpipe up DIR --host 127.0.0.1");
      runSections(shell, "docs/operating/backup.md", "Rebuild a stage");
      assertThat(shell.runCommand("./orderpipe account DIR 17")).contains("balance=5000.0000");
      shell.runCommand("./orderpipe down DIR");
      runSections(shell, "docs/operating/backup.md", "Restore a cluster");
      shell.runCommands(
          ManualPage.read("docs/operating/replacement.md")
              .replaceText("DIR", "NEW_DIR")
              .replaceText("d.example", "127.0.0.2"));

      assertThat(shell.runCommand("./orderpipe account NEW_DIR 17")).contains("balance=5000.0000");
    }
  }

  @Test
  void standbyProceduresEnterALostDepositAgain() throws IOException {
    String page = "docs/operating/standby.md";
    try (ManualShell shell = new ManualShell(directory)) {
      shell.runCommand("./orderpipe init east && ./orderpipe up east");
      runSections(shell, page, "Create a standby", "Limit the lag", "Switch over");
      shell.runCommand("./orderpipe switchover west east && ./orderpipe down east");
      Files.writeString(
          directory.resolve("lost-decisions-1.csv"),
          """
          outcome,reason,sequence,time_us,gateway,type,account,id,amount
          accepted,ok,90,0,1,deposit,17,D-1,5000
          rejected,account_closed,91,0,1,deposit,17,D-2,1
          """);

      runSections(shell, page, "Promote after a disaster");

      assertThat(shell.runCommand("./orderpipe account west 17")).contains("balance=5000.0000");
    }
  }

  private static void runSections(ManualShell shell, String path, String... headings)
      throws IOException {
    for (String heading : headings) {
      shell.runCommands(ManualPage.read(path).getSection(heading));
    }
  }
}
