package dev.orderpipe.audit;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps text from being converted when a spreadsheet opens a CSV file, by a leading apostrophe.
 * Removing that restores any text. Not thread-safe.
 */
public final class SpreadsheetText {
  private static final String MONTH = "(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*";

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
    return convertibleText.reset(text).lookingAt() ? "'" + text : text;
  }

  /** Leaves a name such as {@code 5DB-10042-1} unchanged, because files are joined on it. */
  public String protectAccountName(String name) {
    return convertibleName.reset(name).matches() ? "'" + name : name;
  }
}
