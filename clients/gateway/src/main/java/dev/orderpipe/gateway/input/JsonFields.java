package dev.orderpipe.gateway.input;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.orderpipe.protocol.Quantities;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** A JSON object. Every error is an {@link IllegalArgumentException} naming the field. */
public final class JsonFields {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          // Money keeps the digits that the client wrote.
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  /** Beyond it no number is valid, and the plain form of 1e999999999 would fill the heap. */
  private static final int MAX_SCALE = 32;

  private final JsonNode object;

  private JsonFields(JsonNode object) {
    this.object = object;
  }

  /** Rejects other names than {@code validNames}, so that a misspelled field is not ignored. */
  public static JsonFields parse(byte[] json, List<String> validNames) {
    return parse(json).checkNames(validNames);
  }

  public static JsonFields parse(byte[] json) {
    JsonNode object;
    try {
      object = MAPPER.readTree(json);
    } catch (JsonProcessingException e) {
      String line = e.getLocation() == null ? "" : " in line " + e.getLocation().getLineNr();
      throw new IllegalArgumentException(
          "malformed JSON" + line + ": " + e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new IllegalArgumentException("malformed JSON: " + e.getMessage(), e);
    }
    if (!object.isObject()) {
      throw new IllegalArgumentException("expected a JSON object");
    }

    return new JsonFields(object);
  }

  public JsonFields checkNames(List<String> validNames) {
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      if (!validNames.contains(field.getKey())) {
        throw new IllegalArgumentException(
            "unknown field '"
                + field.getKey()
                + "'; valid fields: "
                + String.join(", ", validNames));
      }
    }
    return this;
  }

  public List<String> listNames() {
    return object.properties().stream().map(Map.Entry::getKey).toList();
  }

  public JsonFields getObject(String name) {
    return new JsonFields(getField(name, JsonNode::isObject, "an object"));
  }

  /** Returns any value as text, or an empty text for an absent field. It never throws. */
  public String formatValue(String name) {
    JsonNode field = object.path(name);
    if (field.isFloatingPointNumber()
        && Math.abs((long) field.decimalValue().scale()) <= MAX_SCALE) {
      return field.decimalValue().toPlainString();
    }
    return field.asText("");
  }

  public boolean hasField(String name) {
    return object.hasNonNull(name);
  }

  public String getString(String name) {
    return getField(name, JsonNode::isTextual, "a string").asText();
  }

  public boolean getBoolean(String name) {
    return getField(name, JsonNode::isBoolean, "true or false").asBoolean();
  }

  /** Returns 0 for an absent field. */
  public int getTradingDay(String name) {
    return hasField(name) ? FieldParser.parseTradingDay(name, getNumberText(name)) : 0;
  }

  public long getAccount(String name) {
    String text =
        getField(name, JsonFields::isNumberOrText, "a number or a string").isTextual()
            ? getString(name)
            // As a string, 17.5 and 1E-40 are names.
            : Long.toString(getPositiveInteger(name));
    return FieldParser.parseAccount(name, text);
  }

  public long getPositiveMoney(String name) {
    return FieldParser.parsePositiveMoney(name, getNumberText(name));
  }

  public <T extends Enum<T>> T getConstant(String name, List<T> choices) {
    return FieldParser.parseConstant(name, getString(name), choices);
  }

  /** Returns a JSON number in plain notation, or a string as it is. */
  public String getNumberText(String name) {
    getField(name, JsonFields::isNumberOrText, "a number");
    return formatValue(name);
  }

  private long getPositiveInteger(String name) {
    long value = FieldParser.parseOrZero(formatValue(name), Quantities::parse);
    if (value < 1) {
      throw new IllegalArgumentException(
          name
              + " must be an integer from 1 to "
              + Long.MAX_VALUE
              + ", but is "
              + formatValue(name));
    }
    return value;
  }

  private static boolean isNumberOrText(JsonNode value) {
    return value.isNumber() || value.isTextual();
  }

  private JsonNode getField(String name, Predicate<JsonNode> hasType, String typeName) {
    if (!hasField(name)) {
      throw new IllegalArgumentException(name + " is missing");
    }
    JsonNode value = object.get(name);
    if (!hasType.test(value)) {
      throw new IllegalArgumentException(name + " must be " + typeName + ", but is " + value);
    }
    return value;
  }
}
