package dev.orderpipe.subscriber;

import dev.orderpipe.feed.exchange.FeedReader;
import dev.orderpipe.protocol.Ranges;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A point in the feed of one partition: everything through {@code sequence} lies before it.
 * Sequence number 0 is the start of the partition.
 *
 * @param digest identifies the history through {@code sequence}: the digest of its log entry. With
 *     0, the position is valid in every history of the cluster.
 */
public record FeedPosition(long clusterId, int partition, long sequence, long digest) {
  private static final Pattern TEXT =
      Pattern.compile("(\\p{XDigit}{16}):(\\d{1,9}):(\\d{1,18})(?::(\\p{XDigit}{16}))?");

  public FeedPosition {
    Ranges.checkAtLeast("partition", partition, 0);
    Ranges.checkRange("sequence", sequence, 0, Long.MAX_VALUE - 1);
  }

  /**
   * Creates a position without a digest, with which a subscriber cannot detect an earlier data
   * loss.
   */
  public FeedPosition(long clusterId, int partition, long sequence) {
    this(clusterId, partition, sequence, FeedReader.UNKNOWN_DIGEST);
  }

  /** Parses the result of {@link #toString}, or throws {@link IllegalArgumentException}. */
  public static FeedPosition parse(String text) {
    Matcher fields = TEXT.matcher(text);
    if (!fields.matches()) {
      throw new IllegalArgumentException(
          "a position must be CLUSTER_ID:PARTITION:SEQUENCE[:DIGEST], but is \"" + text + "\"");
    }
    return new FeedPosition(
        HexFormat.fromHexDigitsToLong(fields.group(1)),
        Integer.parseInt(fields.group(2)),
        Long.parseLong(fields.group(3)),
        fields.group(4) == null
            ? FeedReader.UNKNOWN_DIGEST
            : HexFormat.fromHexDigitsToLong(fields.group(4)));
  }

  @Override
  public String toString() {
    String text = HexFormat.of().toHexDigits(clusterId) + ":" + partition + ":" + sequence;
    return digest == FeedReader.UNKNOWN_DIGEST
        ? text
        : text + ":" + HexFormat.of().toHexDigits(digest);
  }
}
