package dev.orderpipe.protocol.record;

import dev.orderpipe.protocol.Buffer;
import dev.orderpipe.protocol.Ranges;
import dev.orderpipe.protocol.auth.KeyChange;
import java.util.List;

/** Converts between a {@link KeyChange} and the body of a {@code ChangeKeys} command. */
public final class KeyChangeCodec {
  private static final List<KeyChange.Action> ACTIONS = List.of(KeyChange.Action.values());

  private KeyChangeCodec() {}

  /** Returns the length of the body. */
  public static int encodeChange(
      KeyChange change, String operator, String cause, Buffer buffer, int offset) {
    return new ChangeKeysEncoder()
        .wrap(buffer, offset)
        .action((short) ACTIONS.indexOf(change.action()))
        .principal(change.principal())
        .number(change.number())
        .operator(operator)
        .cause(cause)
        .name(change.name())
        .encodedLength();
  }

  /**
   * Decodes the current record, which must have its three texts.
   *
   * @throws IllegalArgumentException if a field is invalid
   */
  public static KeyChange decodeChange(BatchReader record) {
    ChangeKeysDecoder command = wrapRecord(record);
    Ranges.checkRange("action", command.action(), 0, ACTIONS.size() - 1);
    command.skipOperator();
    command.skipCause();
    return new KeyChange(
        ACTIONS.get(command.action()), command.principal(), command.number(), command.name());
  }

  public static ChangeKeysDecoder wrapRecord(BatchReader record) {
    return new ChangeKeysDecoder()
        .wrap(
            record.getBuffer(),
            record.getBodyOffset(),
            ChangeKeysDecoder.BLOCK_LENGTH,
            ChangeKeysDecoder.SCHEMA_VERSION);
  }

  static boolean hasValidFields(BatchReader record) {
    try {
      decodeChange(record);
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }
}
