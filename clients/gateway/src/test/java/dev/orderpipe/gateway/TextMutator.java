package dev.orderpipe.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.List;

/** Reads a fuzzer's input as choices and edits of valid texts, so that no seed corpus is needed. */
public final class TextMutator {
  private static final List<String> FRAGMENTS =
      List.of(
          "0",
          "1",
          "3",
          "-",
          ".",
          "9999999999999999999",
          "e9",
          "=",
          "|",
          "|49=desk-b|",
          "|1=3|",
          "|43=Y|",
          "|97=Y|",
          "\"",
          ",",
          "%",
          "/",
          "?",
          "&",
          "x".repeat(70),
          "9".repeat(3000));

  private final ByteBuffer input;

  public TextMutator(byte[] input) {
    this.input = ByteBuffer.wrap(input);
  }

  public boolean hasInput() {
    return input.hasRemaining();
  }

  public int selectIndex(int count) {
    return hasInput() ? Byte.toUnsignedInt(input.get()) % count : 0;
  }

  public <T> T selectElement(List<T> elements) {
    return elements.get(selectIndex(elements.size()));
  }

  /** Applies up to three replacements, and none in half of the cases. */
  public String mutateText(String text) {
    StringBuilder mutated = new StringBuilder(text);
    for (int editCount = selectIndex(6) - 2; editCount > 0; editCount--) {
      int start = selectIndex(mutated.length() + 1);
      int end = start + selectIndex(4);
      mutated.replace(start, end, selectIndex(2) == 0 ? selectElement(FRAGMENTS) : readText());
    }
    return mutated.toString();
  }

  private String readText() {
    byte[] bytes = new byte[Math.min(selectIndex(8), input.remaining())];
    input.get(bytes);
    return new String(bytes, ISO_8859_1);
  }
}
