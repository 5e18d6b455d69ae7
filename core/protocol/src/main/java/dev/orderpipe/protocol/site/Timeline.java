package dev.orderpipe.protocol.site;

import java.nio.ByteBuffer;
import java.util.HexFormat;

/**
 * A period in which one site decides. It shares the records through {@code forkSequence} with its
 * parent. Of two timelines, the one with the higher {@code id} supersedes the other.
 *
 * @param id the generation in the upper 32 bits, and a random number in the lower ones
 * @param forkTimestampMicros the timestamp of the record with {@code forkSequence}
 */
public record Timeline(long id, long parentId, long forkSequence, long forkTimestampMicros) {
  /** The timeline of a new cluster. */
  public static final Timeline INITIAL = new Timeline(0, 0, 0, 0);

  public static final int ENCODED_BYTES = 4 * Long.BYTES;

  public static int getGeneration(long timelineId) {
    return (int) (timelineId >>> Integer.SIZE);
  }

  public static long createId(int generation, int randomBits) {
    return (long) generation << Integer.SIZE | Integer.toUnsignedLong(randomBits);
  }

  /** Returns {@code 0} for {@link #INITIAL}, and otherwise text such as {@code 3.9f3c01aa}. */
  public static String formatId(long timelineId) {
    return timelineId == 0
        ? "0"
        : getGeneration(timelineId) + "." + HexFormat.of().toHexDigits((int) timelineId);
  }

  public int getGeneration() {
    return getGeneration(id);
  }

  public void writeTo(ByteBuffer output) {
    output.putLong(id).putLong(parentId).putLong(forkSequence).putLong(forkTimestampMicros);
  }

  public static Timeline readFrom(ByteBuffer input) {
    return new Timeline(input.getLong(), input.getLong(), input.getLong(), input.getLong());
  }

  @Override
  public String toString() {
    return formatId(id);
  }
}
