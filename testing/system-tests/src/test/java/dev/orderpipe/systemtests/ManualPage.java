package dev.orderpipe.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Markdown text of the manual, with the commands of its code blocks.
 *
 * <p>In an {@code sh} block, each line is a command. In a {@code console} block, a command starts
 * with {@code $}, and continues in lines that start with {@code >}. Other lines are its output.
 */
record ManualPage(String text) {
  static final Path ROOT_DIRECTORY = Path.of("../..");

  private static final Pattern CODE_BLOCK =
      Pattern.compile("^ *```(sh|console)\n(.*?)\n *```$", Pattern.DOTALL | Pattern.MULTILINE);

  /**
   * A shell command.
   *
   * @param expectedLines its standard output, in which {@code ...} stands for any text. If the list
   *     is empty, the page does not show the output.
   */
  record Command(String text, List<String> expectedLines) {}

  static ManualPage read(String path) throws IOException {
    return new ManualPage(Files.readString(ROOT_DIRECTORY.resolve(path)));
  }

  /** Returns the text from {@code heading} to the next heading of any level. */
  ManualPage getSection(String heading) {
    Matcher section =
        Pattern.compile("(?ms)^##+ " + Pattern.quote(heading) + "$(.*?)(^##+ |\\z)").matcher(text);
    assertThat(section.find()).as("the page has the heading '%s'", heading).isTrue();
    return new ManualPage(section.group(1));
  }

  ManualPage replaceText(String placeholder, String value) {
    return new ManualPage(text.replace(placeholder, value));
  }

  List<Command> listCommands() {
    List<Command> commands = new ArrayList<>();
    for (Matcher block = CODE_BLOCK.matcher(text); block.find(); ) {
      String prompt = block.group(1).equals("sh") ? "" : "$ ";
      for (String line : block.group(2).stripIndent().lines().toList()) {
        if (line.startsWith(prompt)) {
          commands.add(new Command(line.substring(prompt.length()), new ArrayList<>()));
        } else if (line.startsWith("> ")) {
          Command command = commands.removeLast();
          commands.add(
              new Command(command.text() + "\n" + line.substring(2), command.expectedLines()));
        } else {
          commands.getLast().expectedLines().add(line);
        }
      }
    }
    return commands;
  }
}
