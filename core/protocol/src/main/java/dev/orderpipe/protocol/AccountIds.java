package dev.orderpipe.protocol;

import java.util.Arrays;

/**
 * Converts between an account's text and its 64-bit ID. A number is its own ID. A name is packed
 * into a negative ID, so no directory is needed. Stored state depends on the packing.
 */
public final class AccountIds {
  public static final int MAX_NAME_LENGTH = 12;

  /** The result of {@link #getGroup} for an account without a group. */
  public static final long NO_GROUP = 0;

  public static final String RULE =
      "a number, or a name of up to 12 letters, digits, '-' and ':' (or up to 11 with '.' and '_')"
          + " that starts with a letter or a digit and does not end with ':'";

  private static final String ALPHABET = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ-:._";
  private static final int FIRST_CHARACTER_RADIX = 36;
  private static final int COLON = ALPHABET.indexOf(':');

  /** The longest names lack the last two characters of the alphabet, so that they fit 63 bits. */
  private static final int LONGEST_NAME_RADIX = 38;

  private static final int RADIX = 40;

  /** By length, the first ID of a name. The last element is the end of all names. */
  private static final long[] FIRST_IDS = new long[MAX_NAME_LENGTH + 2];

  private static final byte[] DIGITS_BY_CHARACTER = new byte[128];

  static {
    FIRST_IDS[1] = Long.MIN_VALUE + 1;
    for (int length = 1; length <= MAX_NAME_LENGTH; length++) {
      FIRST_IDS[length + 1] =
          FIRST_IDS[length]
              + FIRST_CHARACTER_RADIX * Math.powExact((long) getRadix(length), length - 1);
    }
    Arrays.fill(DIGITS_BY_CHARACTER, Byte.MAX_VALUE);
    for (byte digit = 0; digit < RADIX; digit++) {
      DIGITS_BY_CHARACTER[ALPHABET.charAt(digit)] = digit;
      DIGITS_BY_CHARACTER[Character.toLowerCase(ALPHABET.charAt(digit))] = digit;
    }
  }

  private AccountIds() {}

  /**
   * Returns the ID of a number or a name, whose letter case is not significant.
   *
   * @throws IllegalArgumentException if {@code text} breaks the {@link #RULE}
   */
  public static long parse(CharSequence text) {
    if (isNumber(text)) {
      try {
        return Long.parseLong(text, 0, text.length(), 10);
      } catch (NumberFormatException e) {
        throw new IllegalArgumentException("'" + text + "' exceeds " + Long.MAX_VALUE, e);
      }
    }
    long id = packName(text);
    if (id == 0 || text.charAt(text.length() - 1) == ':') {
      throw new IllegalArgumentException("'" + text + "' is not " + RULE);
    }
    return id;
  }

  /** Returns the text of {@code account}. A name has upper case. */
  public static String format(long account) {
    if (!isNamed(account)) {
      return Long.toString(account);
    }
    int length = getLength(account);
    int radix = getRadix(length);
    char[] name = new char[length];
    long rest = account - FIRST_IDS[length];
    for (int index = length - 1; index >= 0; index--, rest /= radix) {
      name[index] = ALPHABET.charAt((int) (rest % radix));
    }
    return new String(name);
  }

  public static boolean isNamed(long account) {
    return account >= FIRST_IDS[1] && account < FIRST_IDS[MAX_NAME_LENGTH + 1];
  }

  /** Returns the ID of the name's part before its first colon, or {@link #NO_GROUP}. */
  public static long getGroup(long account) {
    if (!isNamed(account)) {
      return NO_GROUP;
    }
    int length = getLength(account);
    long group = NO_GROUP;
    long rest = account - FIRST_IDS[length];
    if (length == MAX_NAME_LENGTH) {
      rest = convertLongestPrefix(rest);
      length--;
    }
    for (; length > 1; length--, rest /= RADIX) {
      group = rest % RADIX == COLON ? FIRST_IDS[length] + rest : group;
    }
    return group;
  }

  /**
   * Returns the ID of the group {@code name}, such as {@code ACME}.
   *
   * @throws IllegalArgumentException if no account can have that group
   */
  public static long parseGroup(String name) {
    long group = getGroup(packName(name + ":0"));
    if (group == NO_GROUP || name.contains(":")) {
      throw new IllegalArgumentException(
          "'"
              + name
              + "' is not a group: the 1 to 10 characters before the ':' of an account name");
    }
    return group;
  }

  public static String formatGroup(long group) {
    return format(group).replace(":", "");
  }

  /** Returns whether {@code id} is a result of {@link #parseGroup}. */
  public static boolean isGroup(long id) {
    return id != NO_GROUP && getGroup(id) == id;
  }

  /** Returns the digits of a longest name, without the last one, in the radix of other names. */
  private static long convertLongestPrefix(long digits) {
    long prefix = 0;
    long weight = 1;
    for (long rest = digits / LONGEST_NAME_RADIX; rest > 0; rest /= LONGEST_NAME_RADIX) {
      prefix += rest % LONGEST_NAME_RADIX * weight;
      weight *= RADIX;
    }
    return prefix;
  }

  /** Returns 0 if the length or a character is invalid. */
  private static long packName(CharSequence name) {
    int length = name.length();
    if (length == 0 || length > MAX_NAME_LENGTH) {
      return 0;
    }
    int radix = getRadix(length);
    long digits = 0;
    for (int index = 0; index < length; index++) {
      int digit = DIGITS_BY_CHARACTER[Math.min(name.charAt(index), Byte.MAX_VALUE)];
      if (digit >= (index == 0 ? FIRST_CHARACTER_RADIX : radix)) {
        return 0;
      }
      digits = digits * radix + digit;
    }
    return FIRST_IDS[length] + digits;
  }

  private static boolean isNumber(CharSequence text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) < '0' || text.charAt(index) > '9') {
        return false;
      }
    }
    return !text.isEmpty();
  }

  private static int getLength(long namedAccount) {
    int length = MAX_NAME_LENGTH;
    while (namedAccount < FIRST_IDS[length]) {
      length--;
    }
    return length;
  }

  private static int getRadix(int length) {
    return length == MAX_NAME_LENGTH ? LONGEST_NAME_RADIX : RADIX;
  }
}
