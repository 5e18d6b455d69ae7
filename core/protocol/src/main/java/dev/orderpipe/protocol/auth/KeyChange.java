package dev.orderpipe.protocol.auth;

import dev.orderpipe.protocol.Ranges;
import java.util.regex.Pattern;

/**
 * An operator's change of a partition's {@link KeyTable}. It names absolute values, so repeating it
 * has no effect, and partitions that apply changes in different orders reach the same table.
 *
 * @param principal the holder of a revoked or issued key, and otherwise 0
 * @param number the issue of that key, and otherwise a generation
 * @param name that of a named operator, and otherwise empty
 */
public record KeyChange(Action action, int principal, int number, String name) {
  public static final int MAX_NAME_LENGTH = 32;

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@-]*");

  /** The position of a constant is its code. */
  public enum Action {
    /** Rejects this issue and all earlier ones. */
    REVOKE,
    /** Makes this the valid issue. */
    ISSUE,
    /** Makes the nodes send with this generation, and hand it to their clients. */
    ACTIVATE,
    /** Rejects all generations before this one. */
    RETIRE;

    public boolean concernsHolder() {
      return this == REVOKE || this == ISSUE;
    }
  }

  public KeyChange {
    boolean concernsHolder = action.concernsHolder();
    Ranges.checkRange("principal", principal, 0, concernsHolder ? Principals.FEED : 0);
    Ranges.checkRange(
        concernsHolder ? "issue" : "generation",
        number,
        0,
        concernsHolder ? KeyTable.MAX_ISSUE : KeyTable.MAX_GENERATION);
    if (Principals.isNamedOperator(principal)) {
      checkName(name);
    } else if (!name.isEmpty()) {
      throw new IllegalArgumentException("principal " + principal + " cannot have a name");
    }
  }

  public static KeyChange forGeneration(Action action, int generation) {
    return new KeyChange(action, 0, generation, "");
  }

  public static void checkName(String name) {
    if (!isValidName(name)) {
      throw new IllegalArgumentException(
          "an operator's name must have 1 to %d letters, digits, '.', '_', '@' or '-', but is \"%s\""
              .formatted(MAX_NAME_LENGTH, name));
    }
  }

  static boolean isValidName(String name) {
    return name.length() <= MAX_NAME_LENGTH && NAME.matcher(name).matches();
  }

  /** Returns a phrase such as "revoke key 0 of gateway 7". */
  public String describeChange() {
    String holder = name.isEmpty() ? Principals.describePrincipal(principal) : "operator " + name;
    return switch (action) {
      case REVOKE -> "revoke key " + number + " of " + holder;
      case ISSUE -> "issue key " + number + " of " + holder;
      case ACTIVATE -> "activate generation " + number;
      case RETIRE -> "retire the generations before " + number;
    };
  }
}
