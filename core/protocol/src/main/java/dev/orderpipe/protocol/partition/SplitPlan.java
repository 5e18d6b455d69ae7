package dev.orderpipe.protocol.partition;

import dev.orderpipe.protocol.site.Site;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One attempt to split {@code parent}.
 *
 * @param attempt identifies it, and exceeds that of every earlier one; 0 only in {@link #NONE}
 * @param sites one per site of the parent
 */
public record SplitPlan(long attempt, int parent, int child, List<ChildSite> sites) {
  public static final SplitPlan NONE = new SplitPlan(0, 0, 0, List.of());

  public static final int MAX_ENCODED_BYTES =
      Long.BYTES + 2 * Character.BYTES + ChildSite.MAX_LIST_BYTES;

  public SplitPlan {
    sites = List.copyOf(sites);
  }

  public boolean exists() {
    return attempt != 0;
  }

  /** Returns the child's nodes at the site with {@code siteId}, or {@link Site#NONE}. */
  public Site findSite(long siteId) {
    return sites.stream()
        .filter(site -> site.siteId() == siteId)
        .findFirst()
        .map(ChildSite::toSite)
        .orElse(Site.NONE);
  }

  public void writeTo(ByteBuffer output) {
    ChildSite.writeList(
        sites, output.putLong(attempt).putChar((char) parent).putChar((char) child));
  }

  public static SplitPlan readFrom(ByteBuffer input) {
    return new SplitPlan(
        input.getLong(), input.getChar(), input.getChar(), ChildSite.readList(input));
  }
}
