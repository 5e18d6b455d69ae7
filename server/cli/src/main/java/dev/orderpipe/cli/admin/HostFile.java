package dev.orderpipe.cli.admin;

import dev.orderpipe.protocol.config.Host;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * The machines of a host file. Each line has a host, optionally its failure domain, and optionally
 * the word {@code spare}. Letter case is ignored, and {@code #} starts a comment.
 */
record HostFile(List<Host> nodeHosts, List<Host> spareHosts) {
  private static final Pattern IGNORED_TEXT = Pattern.compile("#.*|[\uFEFF\"]");
  private static final Pattern DELIMITER = Pattern.compile("[,;\t]");
  private static final Pattern SPACES = Pattern.compile("\\h+");
  private static final String HEADER_WORD = "host";
  private static final String SPARE_WORD = "spare";

  static HostFile readHosts(Path file) throws IOException {
    HostFile hosts = new HostFile(new ArrayList<>(), new ArrayList<>());
    List<String> lines = readLines(file);
    for (int index = 0; index < lines.size(); index++) {
      try {
        hosts.addHost(splitFields(lines.get(index)));
      } catch (IllegalArgumentException e) {
        throw CommandException.forBadInput(file + ", line " + (index + 1) + ": " + e.getMessage());
      }
    }
    return hosts;
  }

  private static List<String> readLines(Path file) throws IOException {
    try {
      return Files.readAllLines(file);
    } catch (CharacterCodingException _) {
      throw CommandException.forBadInput(file + " is not UTF-8 text; save it with that encoding");
    }
  }

  /** Spaces separate the fields only in a line without another delimiter. */
  private static List<String> splitFields(String line) {
    String normalized = Normalizer.normalize(line, Normalizer.Form.NFC).toLowerCase(Locale.ROOT);
    String text = IGNORED_TEXT.matcher(normalized).replaceAll("").strip();
    return (DELIMITER.matcher(text).find() ? DELIMITER : SPACES)
        .splitAsStream(text)
        .map(field -> SPACES.matcher(field).replaceAll(" ").strip())
        .filter(field -> !field.isEmpty())
        .toList();
  }

  private void addHost(List<String> fields) {
    if (fields.isEmpty() || fields.getFirst().equals(HEADER_WORD)) {
      return;
    }
    List<String> domains = new ArrayList<>(fields.subList(1, fields.size()));
    boolean isSpare = domains.remove(SPARE_WORD);
    if (domains.size() > 1 || domains.stream().anyMatch(name -> name.endsWith(" " + SPARE_WORD))) {
      throw new IllegalArgumentException(
          "expected HOST [DOMAIN] [spare] with one kind of delimiter, but found " + fields);
    }
    Host host = Host.resolve(fields.getFirst(), domains.isEmpty() ? null : domains.getFirst());
    (isSpare ? spareHosts : nodeHosts).add(host);
  }
}
