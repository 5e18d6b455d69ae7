package dev.orderpipe.subscriber;

import dev.orderpipe.protocol.Ranges;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A point in the feed of one partition: everything through {@code sequence} lies before it.
 * Sequence number 0 is the start of the partition.
 */
public record FeedPosition(long clusterId, int partition, long sequence) {
  private static final Pattern TEXT = Pattern.compile("(\\p{XDigit}{16}):(\\d{1,9}):(\\d{1,18})");

  public FeedPosition {
    Ranges.checkAtLeast("partition", partition, 0);
    Ranges.checkRange("sequence", sequence, 0, Long.MAX_VALUE - 1);
  }

  /** Parses the result of {@link #toString}, or throws {@link IllegalArgumentException}. */
  public static FeedPosition parse(String text) {
    Matcher fields = TEXT.matcher(text);
    if (!fields.matches()) {
      throw new IllegalArgumentException(
          "a position must be CLUSTER_ID:PARTITION:SEQUENCE, but is \"" + text + "\"");
    }
    return new FeedPosition(
        HexFormat.fromHexDigitsToLong(fields.group(1)),
        Integer.parseInt(fields.group(2)),
        Long.parseLong(fields.group(3)));
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(clusterId) + ":" + partition + ":" + sequence;
  }
}
