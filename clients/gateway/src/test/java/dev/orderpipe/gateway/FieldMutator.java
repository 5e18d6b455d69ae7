package dev.orderpipe.gateway;

import dev.orderpipe.gateway.FieldList.Field;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Alters, repeats, removes, reorders and adds whole fields, so a message stays well framed. */
public final class FieldMutator {
  private static final int MAX_VALUE_LENGTH = 100;

  /** The large numbers are at the limits of int, long and money, or overflow them to 1. */
  private static final List<String> VALUES =
      List.of(
          ("|0|1|2|3|-1|+1|01|1.|1.0|1.5|.5|1e0|1e-4|1e999999999|0x1|1,000| 1|1 |0.0001|0.00005"
                  + "|2.50000|2147483647|4294967297|9223372036854775807|18446744073709551617"
                  + "|99999999999999|922337203685477.5807|1844674407370955.1617|null|Y|sell|BUY"
                  + "|desk-b|DESK-A|../clients/desk-a|ibm|ABCDEFGH|ABCDEFGHI|a+b|a%41|a/b|Á")
              .split("\\|", -1));

  private final TextMutator mutator;
  private final List<Field> extraFields;
  private final String password;

  /** {@code extraFields} may be added to any message, and {@code password} may be any value. */
  public FieldMutator(TextMutator mutator, String extraFields, String password) {
    this.mutator = mutator;
    this.extraFields = parseFields(extraFields).fields();
    this.password = password;
  }

  /** Parses {@code name=value|name=value}. */
  public static FieldList parseFields(String text) {
    return new FieldList(
        Stream.of(text.split("\\|"))
            .map(field -> field.split("=", 2))
            .map(parts -> new Field(parts[0], parts[1]))
            .toList());
  }

  /** Applies up to three edits to the fields of {@code template}. */
  public FieldList mutateFields(String template) {
    List<Field> fields = new ArrayList<>(parseFields(template).fields());
    for (int count = mutator.selectIndex(5) - 1; count > 0 && !fields.isEmpty(); count--) {
      int index = mutator.selectIndex(fields.size());
      switch (mutator.selectIndex(10)) {
        case 0 -> fields.remove(index);
        case 1 -> fields.add(mutateValue(fields.get(index)));
        case 2 -> fields.add(index, mutator.selectElement(extraFields));
        case 3 -> Collections.swap(fields, index, mutator.selectIndex(fields.size()));
        default -> fields.set(index, mutateValue(fields.get(index)));
      }
    }
    return new FieldList(fields);
  }

  private Field mutateValue(Field field) {
    String original =
        switch (mutator.selectIndex(8)) {
          case 0, 1, 2 -> field.value();
          case 3 -> password;
          default -> mutator.selectElement(VALUES);
        };
    String value = mutator.mutateText(original).replace('|', '!').replace('\001', '!');
    return new Field(field.name(), value.substring(0, Math.min(value.length(), MAX_VALUE_LENGTH)));
  }
}
