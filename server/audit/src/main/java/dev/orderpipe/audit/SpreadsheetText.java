package dev.orderpipe.audit;

import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps text from being converted when a spreadsheet opens a CSV file, by a leading apostrophe.
 * Removing that restores any text. Not thread-safe.
 */
public final class SpreadsheetText {
  private static final String MONTH_PREFIXES = "jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec";
  private static final String MONTH = "(?:" + MONTH_PREFIXES + ")[a-z]*";

  /**
   * How a word in a value can start. Testing that first spares most texts from the slow patterns.
   */
  private static final Set<String> WORD_PREFIXES =
      Set.of((MONTH_PREFIXES + "|tru|fal|e|a|p|am|pm").split("\\|"));

  private static final int PREFIX_LENGTH = 3;

  /** The start of a text that may be read as a formula, number, date or truth value. */
  private static final Pattern CONVERTIBLE_TEXT =
      Pattern.compile("(?i)\\P{L}|(?:true|false|" + MONTH + "[-./, \\d]+)\\z");

  /** An account's name cannot be a formula, so it is converted only if it is wholly a value. */
  private static final Pattern CONVERTIBLE_NAME =
      Pattern.compile(
          String.join(
              "|",
              "(?i)true|false",
              "\\d+(?:\\.\\d*)?(?:e-?\\d+)?",
              "\\d{1,4}(?:[-:.]\\d{1,4})*(?:[ap]m?)?",
              "(?:\\d{1,4}[-.]?)?" + MONTH + "[-.\\d]+",
              "\\d{1,4}[-.]?" + MONTH));

  private final Matcher convertibleText = CONVERTIBLE_TEXT.matcher("");
  private final Matcher convertibleName = CONVERTIBLE_NAME.matcher("");

  public String protectText(String text) {
    boolean startsWithDigit = !text.isEmpty() && text.charAt(0) >= '0' && text.charAt(0) <= '9';
    return startsWithDigit || (mayBeValue(text, 0) && convertibleText.reset(text).lookingAt())
        ? "'" + text
        : text;
  }

  /** Leaves a name such as {@code 5DB-10042-1} unchanged, because files are joined on it. */
  public String protectAccountName(String name) {
    int wordStart = 0;
    while (wordStart < name.length() && !Character.isLetter(name.charAt(wordStart))) {
      wordStart++;
    }
    return mayBeValue(name, wordStart) && convertibleName.reset(name).matches() ? "'" + name : name;
  }

  /** Returns false if a word starts at {@code start} that no value contains. */
  private static boolean mayBeValue(String text, int start) {
    int end = start;
    while (end < Math.min(text.length(), start + PREFIX_LENGTH)
        && Character.isLetter(text.charAt(end))) {
      end++;
    }
    return end == start
        || WORD_PREFIXES.contains(text.substring(start, end).toLowerCase(Locale.ROOT));
  }
}
