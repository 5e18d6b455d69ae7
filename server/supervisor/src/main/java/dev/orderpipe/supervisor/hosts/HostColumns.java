package dev.orderpipe.supervisor.hosts;

import dev.orderpipe.protocol.config.Host;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The order of the columns of a {@link HostFile}. */
record HostColumns(List<Column> columns, boolean hasHeader) {
  /** The meaning of a column. */
  enum Column {
    HOST,
    DOMAIN,
    SPARE,
    NOTE,
    UNNAMED
  }

  static final HostColumns DEFAULT =
      new HostColumns(List.of(Column.HOST, Column.DOMAIN, Column.SPARE), /* hasHeader= */ false);

  private static final String TITLE_HINT =
      ". If this line is a title, start it with # or put the header row host,domain,spare below it";
  private static final String SPARE_WORD = "spare";
  private static final Set<String> TRUE_WORDS = Set.of(SPARE_WORD, "yes", "y", "true", "1", "x");
  private static final Set<String> FALSE_WORDS = Set.of("", "no", "n", "false", "0");

  /** A title such as "host list" names only one column among other words. */
  static boolean isHeader(List<String> fields) {
    List<String> names = removeEmpty(fields);
    long knownCount = names.stream().filter(name -> findColumn(name) != null).count();
    return names.stream().anyMatch(name -> findColumn(name) == Column.HOST)
        && knownCount >= Math.min(2, names.size());
  }

  static HostColumns parseHeader(List<String> names) {
    boolean isComplete =
        names.stream().map(HostColumns::findColumn).toList().containsAll(DEFAULT.columns);
    List<Column> columns = new ArrayList<>();
    for (String name : names) {
      Column column = Objects.requireNonNullElse(findColumn(name), Column.NOTE);
      // An unknown column could be a missing one under another name.
      if (findColumn(name) == null && !isComplete) {
        throw new IllegalArgumentException(
            "unknown column \"" + name + "\"; the columns are host, domain, spare and note");
      } else if (DEFAULT.columns.contains(column) && columns.contains(column)) {
        throw new IllegalArgumentException("column \"" + name + "\" repeats an earlier column");
      }
      columns.add(column);
    }
    return new HostColumns(columns, /* hasHeader= */ true);
  }

  void addHost(List<String> fields, HostFile target) {
    boolean hasDefaultOrder = Collections.indexOfSubList(DEFAULT.columns, columns) == 0;
    Map<Column, String> values =
        assignFields(
            hasDefaultOrder ? alignFields(fields) : fields,
            hasDefaultOrder ? DEFAULT.columns : columns);
    String spare = values.getOrDefault(Column.SPARE, "");
    if (!TRUE_WORDS.contains(spare) && !FALSE_WORDS.contains(spare)) {
      throw createSyntaxError(fields);
    }
    Host host =
        new Host(resolveHost(values.getOrDefault(Column.HOST, "")), values.get(Column.DOMAIN));
    (TRUE_WORDS.contains(spare) ? target.spareHosts() : target.nodeHosts()).add(host);
  }

  /** A typed line may omit its domain, and may align its fields with several tabs. */
  private List<String> alignFields(List<String> fields) {
    boolean hasSpareHeader = hasHeader && columns.contains(Column.SPARE);
    if (hasSpareHeader && fields.size() == columns.size() && !fields.contains(SPARE_WORD)) {
      return fields;
    }
    List<String> words = new ArrayList<>(removeEmpty(fields));
    boolean isSpare = words.subList(1, words.size()).remove(SPARE_WORD);
    if (words.size() > 2 || words.getLast().endsWith(" " + SPARE_WORD)) {
      throw createSyntaxError(fields);
    }
    return List.of(
        words.getFirst(), words.size() == 2 ? words.getLast() : "", isSpare ? SPARE_WORD : "");
  }

  private static Map<Column, String> assignFields(List<String> fields, List<Column> columns) {
    Map<Column, String> values = new EnumMap<>(Column.class);
    for (int index = 0; index < fields.size(); index++) {
      if (!fields.get(index).isEmpty()) {
        values.put(index < columns.size() ? columns.get(index) : Column.UNNAMED, fields.get(index));
      }
    }
    if (values.containsKey(Column.UNNAMED)) {
      throw new IllegalArgumentException(
          "\"" + values.get(Column.UNNAMED) + "\" is in a column without a header");
    } else if (!values.containsKey(Column.HOST)) {
      throw new IllegalArgumentException("the host column is empty in " + fields);
    }
    return values;
  }

  private static InetAddress resolveHost(String name) {
    try {
      return Host.resolve(name, null).address();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(e.getMessage() + TITLE_HINT, e);
    }
  }

  private static IllegalArgumentException createSyntaxError(List<String> fields) {
    return new IllegalArgumentException(
        "expected HOST [DOMAIN] [spare] with one kind of delimiter, but found "
            + fields
            + TITLE_HINT);
  }

  private static List<String> removeEmpty(List<String> fields) {
    return fields.stream().filter(field -> !field.isEmpty()).toList();
  }

  private static @Nullable Column findColumn(String name) {
    return switch (name.replaceAll("[ _-]", "")) {
      case "host", "hostname", "address" -> Column.HOST;
      case "domain", "failuredomain", "rack", "zone" -> Column.DOMAIN;
      case SPARE_WORD, "role" -> Column.SPARE;
      case "note", "notes", "comment", "remarks" -> Column.NOTE;
      case "" -> Column.UNNAMED;
      default -> null;
    };
  }
}
