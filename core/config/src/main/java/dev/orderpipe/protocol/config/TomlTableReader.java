package dev.orderpipe.protocol.config;

import dev.orderpipe.protocol.Ranges;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.tomlj.TomlArray;
import org.tomlj.TomlPosition;
import org.tomlj.TomlTable;

/** Typed access to one TOML table, with errors that name the file, the line and the key. */
final class TomlTableReader {
  private final String fileName;
  private final String tableLocation;
  private final TomlTable table;

  TomlTableReader(String fileName, TomlTable root) {
    this(fileName, fileName, root);
  }

  private TomlTableReader(String fileName, String tableLocation, TomlTable table) {
    this.fileName = fileName;
    this.tableLocation = tableLocation;
    this.table = table;
  }

  /** Rejects other keys, because a misspelled key would silently leave its default in effect. */
  void checkKeys(String... validKeys) throws ConfigException {
    for (String key : table.keySet()) {
      if (!List.of(validKeys).contains(key)) {
        throw createError(
            key, "unknown key \"" + key + "\"; valid keys here: " + String.join(", ", validKeys));
      }
    }
  }

  Set<String> getKeys() {
    return table.keySet();
  }

  boolean hasKey(String key) {
    return table.contains(List.of(key));
  }

  long getLong(String key, long defaultValue) throws ConfigException {
    return hasKey(key) ? getValue(key, Long.class, "an integer") : defaultValue;
  }

  boolean getBoolean(String key, boolean defaultValue) throws ConfigException {
    return hasKey(key) ? getValue(key, Boolean.class, "true or false") : defaultValue;
  }

  int getInt(String key, int defaultValue) throws ConfigException {
    long value = getLong(key, defaultValue);
    if (value != (int) value) {
      throw createError(key, key + " is out of range: " + value);
    }
    return (int) value;
  }

  <T> T parseString(String key, Function<String, T> parser) throws ConfigException {
    return applyParser(key, getValue(key, String.class, "a quoted string"), parser);
  }

  <T> List<T> parseStrings(String key, Function<String, T> parser) throws ConfigException {
    List<T> values = new ArrayList<>();
    for (String text : getArray(key, String.class, "an array of quoted strings")) {
      values.add(applyParser(key, text, parser));
    }
    return values;
  }

  TomlTableReader getTable(String key) throws ConfigException {
    TomlTable child = getValue(key, TomlTable.class, "a table, written [" + key + "]");
    return new TomlTableReader(fileName, getLocation(key), child);
  }

  List<TomlTableReader> getTables(String key) throws ConfigException {
    List<TomlTableReader> readers = new ArrayList<>();
    for (TomlTable child : getArray(key, TomlTable.class, "written [[" + key + "]]")) {
      readers.add(
          new TomlTableReader(fileName, fileName + ", " + key + " " + readers.size(), child));
    }
    return readers;
  }

  ConfigException createError(String key, String cause) {
    return new ConfigException(getLocation(key) + ": " + cause);
  }

  ConfigException createError(IllegalArgumentException cause) {
    String location =
        cause instanceof Ranges.OutOfRangeException range
            ? getLocation(range.getName())
            : tableLocation;
    return new ConfigException(location + ": " + cause.getMessage());
  }

  private <T> T applyParser(String key, String text, Function<String, T> parser)
      throws ConfigException {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException | DateTimeException e) {
      throw createError(key, "invalid " + key + ": " + e.getMessage());
    }
  }

  private <T> List<T> getArray(String key, Class<T> elementType, String typeName)
      throws ConfigException {
    List<Object> elements = getValue(key, TomlArray.class, typeName).toList();
    if (!elements.stream().allMatch(elementType::isInstance)) {
      throw createError(key, key + " must be " + typeName);
    }
    return elements.stream().map(elementType::cast).toList();
  }

  private <T> T getValue(String key, Class<T> type, String typeName) throws ConfigException {
    Object value = table.get(List.of(key));
    if (!type.isInstance(value)) {
      throw createError(key, key + (value == null ? " is missing" : " must be " + typeName));
    }
    return type.cast(value);
  }

  private String getLocation(String key) {
    TomlPosition position = table.inputPositionOf(List.of(key));
    return position == null ? tableLocation : fileName + ", line " + position.line();
  }
}
