package dev.orderpipe.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.orderpipe.client.LibraryInternals;
import dev.orderpipe.client.Request;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The fields of a message before it is encoded. The getters share no code with the gateway's
 * parsers, and throw unless a field has exactly one meaning.
 */
public record FieldList(List<Field> fields) {
  public record Field(String name, String value) {}

  /** Bounds the cost of exact arithmetic on a number such as 1e999999999. */
  private static final int MAX_SCALE = 200;

  /** Returns the record of the request that {@code reader} builds, or empty if it is invalid. */
  public static Optional<String> encodeRecord(Supplier<Request> reader) {
    try {
      return Optional.of(new String(LibraryInternals.copyRecord(reader.get()), ISO_8859_1));
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException _) {
      return Optional.empty();
    }
  }

  public static void checkCondition(boolean condition, String description) {
    if (!condition) {
      throw new IllegalArgumentException("expected " + description);
    }
  }

  public List<String> listValues(String name) {
    return fields.stream().filter(field -> field.name.equals(name)).map(Field::value).toList();
  }

  public String getText(String name) {
    List<String> values = listValues(name);
    checkCondition(values.size() == 1, "one field " + name);
    return values.getFirst();
  }

  public long getLong(String name) {
    return getDecimal(name).longValueExact();
  }

  public long getLongOrDefault(String name, long defaultValue) {
    return listValues(name).isEmpty() ? defaultValue : getLong(name);
  }

  public long getMoney(String name) {
    return getDecimal(name).movePointRight(4).longValueExact();
  }

  /** The fuzzed client may use accounts 1 and 2. */
  public long getPermittedAccount(String name) {
    long account = getLong(name);
    checkCondition(account == 1 || account == 2, "account 1 or 2");
    return account;
  }

  public BigDecimal getDecimal(String name) {
    BigDecimal number = new BigDecimal(getText(name));
    checkCondition(Math.abs((long) number.scale()) <= MAX_SCALE, "a smaller exponent");
    return number;
  }
}
