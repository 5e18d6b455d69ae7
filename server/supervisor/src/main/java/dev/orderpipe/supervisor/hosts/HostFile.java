package dev.orderpipe.supervisor.hosts;

import dev.orderpipe.protocol.config.Host;
import dev.orderpipe.supervisor.support.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;

/**
 * The machines of a host file. Each line has a host, optionally its failure domain, and optionally
 * the word {@code spare}. A header row can give the columns another order, and title rows may
 * precede it. Letter case is ignored, and {@code #} starts a comment.
 */
public record HostFile(List<Host> nodeHosts, List<Host> spareHosts) {
  private static final Pattern IGNORED_TEXT = Pattern.compile("\"?#.*|\uFEFF");
  private static final Pattern DELIMITER = Pattern.compile("[,;|\t]");
  private static final Pattern SPACES = Pattern.compile("[\\h&&[^\t]]+");

  /** Matches an IP address or a qualified name, which is not a title. */
  private static final Pattern QUALIFIED_HOST =
      Pattern.compile("[\\w-]+(\\.[\\w-]+)+|[0-9a-f]*(:[0-9a-f]*){2,}");

  public static HostFile readHosts(Path file) throws IOException {
    HostFile hosts = new HostFile(new ArrayList<>(), new ArrayList<>());
    List<String> lines = readLines(file);
    List<List<String>> rows = new ArrayList<>();
    int index = 0;
    try {
      for (; index < lines.size(); index++) {
        rows.add(splitFields(lines.get(index)));
      }
      HostColumns columns =
          rows.stream().anyMatch(HostColumns::isHeader) ? null : HostColumns.DEFAULT;
      for (index = 0; index < rows.size(); index++) {
        List<String> fields = rows.get(index);
        if (HostColumns.isHeader(fields)) {
          columns = HostColumns.parseHeader(fields);
        } else if (columns == null) {
          checkTitle(fields);
        } else if (!fields.stream().allMatch(String::isEmpty)) {
          columns.addHost(fields, hosts);
        }
      }
    } catch (IllegalArgumentException e) {
      throw CommandException.forBadInput(file + ", line " + (index + 1) + ": " + e.getMessage());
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
    String text = SPACES.matcher(IGNORED_TEXT.matcher(normalized).replaceAll("")).replaceAll(" ");
    Matcher delimiter = DELIMITER.matcher(text.replaceAll("\"[^\"]*\"", "").strip());
    boolean isDelimited = delimiter.find();
    CSVFormat format =
        CSVFormat.DEFAULT
            .builder()
            .setDelimiter(isDelimited ? delimiter.group() : " ")
            .setIgnoreSurroundingSpaces(true)
            .setTrim(true)
            .get();
    try (CSVParser parser = CSVParser.parse(isDelimited ? text : text.strip(), format)) {
      return parser.stream().flatMap(row -> row.toList().stream()).toList();
    } catch (IOException | UncheckedIOException e) {
      throw new IllegalArgumentException("a quoted field is malformed: " + line, e);
    }
  }

  private static void checkTitle(List<String> fields) {
    if (!fields.isEmpty() && QUALIFIED_HOST.matcher(fields.getFirst()).matches()) {
      throw new IllegalArgumentException(
          "host \"" + fields.getFirst() + "\" precedes the header row");
    }
  }
}
