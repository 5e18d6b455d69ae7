package dev.orderpipe.gateway.input;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** A flat JSON object. Every error is an {@link IllegalArgumentException} naming the field. */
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

    for (Map.Entry<String, JsonNode> field : object.properties()) {
      if (!validNames.contains(field.getKey())) {
        throw new IllegalArgumentException(
            "unknown field '"
                + field.getKey()
                + "'; valid fields: "
                + String.join(", ", validNames));
      }
    }
    return new JsonFields(object);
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

  public long getPositiveLong(String name) {
    return FieldParser.parsePositiveLong(name, getNumberText(name));
  }

  public long getPositiveMoney(String name) {
    return FieldParser.parsePositiveMoney(name, getNumberText(name));
  }

  private String getNumberText(String name) {
    JsonNode field = getField(name, value -> value.isNumber() || value.isTextual(), "a number");
    if (field.isFloatingPointNumber()) {
      BigDecimal number = field.decimalValue();
      if (number.scale() >= -MAX_SCALE && number.scale() <= MAX_SCALE) {
        return number.toPlainString();
      }
    }
    return field.asText();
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
