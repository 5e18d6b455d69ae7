package dev.orderpipe.subscriber;

import dev.orderpipe.feed.exchange.FeedReader;
import dev.orderpipe.protocol.Ranges;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A point in the feed of one partition: everything through {@code sequence} lies before it.
 * Sequence number 0 is the start of the partition.
 *
 * @param digest identifies the history through {@code sequence}: the digest of its log entry. With
 *     0, the position is valid in every history of the cluster.
 * @param others the points in the other partitions that the same subscriber reads after a split
 */
public record FeedPosition(
    long clusterId, int partition, long sequence, long digest, List<FeedPosition> others) {
  private static final String SEPARATOR = "+";
  private static final Pattern TEXT =
      Pattern.compile("(\\p{XDigit}{16}):(\\d{1,9}):(\\d{1,18})(?::(\\p{XDigit}{16}))?");

  public FeedPosition {
    Ranges.checkAtLeast("partition", partition, 0);
    Ranges.checkRange("sequence", sequence, 0, Long.MAX_VALUE - 1);
    others = List.copyOf(others);
  }

  public FeedPosition(long clusterId, int partition, long sequence, long digest) {
    this(clusterId, partition, sequence, digest, List.of());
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
    String[] parts = text.split(Pattern.quote(SEPARATOR), -1);
    FeedPosition first = parsePart(parts[0], text);
    String prefix = HexFormat.of().toHexDigits(first.clusterId) + ":";
    FeedPosition position =
        first.withOthers(
            Stream.of(parts).skip(1).map(part -> parsePart(prefix + part, text)).toList());
    if (position.listPoints().stream().map(FeedPosition::partition).distinct().count()
        < parts.length) {
      throw new IllegalArgumentException("the position \"" + text + "\" names a partition twice");
    }
    return position;
  }

  /** Returns one position per partition, each without {@link #others}. */
  List<FeedPosition> listPoints() {
    return Stream.concat(Stream.of(withOthers(List.of())), others.stream()).toList();
  }

  FeedPosition withOthers(List<FeedPosition> points) {
    return new FeedPosition(clusterId, partition, sequence, digest, points);
  }

  private static FeedPosition parsePart(String part, String text) {
    Matcher fields = TEXT.matcher(part);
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
    return listPoints().stream()
        .map(FeedPosition::formatPoint)
        .collect(Collectors.joining(SEPARATOR, HexFormat.of().toHexDigits(clusterId) + ":", ""));
  }

  private String formatPoint() {
    String text = partition + ":" + sequence;
    return digest == FeedReader.UNKNOWN_DIGEST
        ? text
        : text + ":" + HexFormat.of().toHexDigits(digest);
  }
}
