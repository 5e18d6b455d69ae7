package dev.orderpipe.cli.traffic;

import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.Ranges;
import dev.orderpipe.workload.generator.Range;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** One machine's part of a run that {@code count} machines send. {@code number} counts from 1. */
record Share(int number, int count) {
  static final Share WHOLE = new Share(1, 1);

  /** Parses {@code K/N}. */
  static final class Converter implements ITypeConverter<Share> {
    @Override
    public Share convert(String text) {
      int slashIndex = text.indexOf('/');
      try {
        return new Share(
            Integer.parseInt(text.substring(0, Math.max(0, slashIndex))),
            Integer.parseInt(text.substring(slashIndex + 1)));
      } catch (IllegalArgumentException _) {
        throw new TypeConversionException("expected K/N with 1 <= K <= N, but found " + text);
      }
    }
  }

  Share {
    Ranges.checkRange("the share count", count, 1, Limits.MAX_GATEWAY_ID);
    Ranges.checkRange("the share number", number, 1, count);
  }

  /** The results of all shares add up to {@code total}. */
  int divideTotal(int total) {
    return getBoundary(total, number) - getBoundary(total, number - 1);
  }

  /** The results of all shares are disjoint, and cover {@code range}. */
  Range divideRange(Range range) {
    if (range.getCount() < count) {
      throw new IllegalArgumentException(
          "range " + range + " is too small for " + count + " shares");
    }
    return new Range(
        range.first() + getBoundary(range.getCount(), number - 1),
        range.first() + getBoundary(range.getCount(), number) - 1);
  }

  private int getBoundary(int total, int shareCount) {
    return (int) ((long) total * shareCount / count);
  }

  @Override
  public String toString() {
    return number + "/" + count;
  }
}
