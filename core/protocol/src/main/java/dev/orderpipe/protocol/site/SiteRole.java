package dev.orderpipe.protocol.site;

import java.util.List;
import java.util.Locale;

/** What a site does for one partition; see {@link SiteMap#getRole}. */
public enum SiteRole {
  /** It decides requests. */
  PRIMARY,
  /** It copies the primary's log. */
  STANDBY,
  /** It has stopped deciding, and waits for the standby's timeline. */
  SEALED,
  /** It has stopped deciding, because the other site was promoted without it. */
  SUPERSEDED,
  /** It was a standby, until an operator removed it or created another. */
  REMOVED;

  private static final List<SiteRole> ALL = List.of(values());

  public static SiteRole fromCode(int code) {
    return ALL.get(code);
  }

  public int getCode() {
    return ALL.indexOf(this);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
