package dev.orderpipe.protocol;

/**
 * The versions that a build supports. One version number covers the decision rules, the records,
 * the snapshots and the messages. A partition uses one version at a time, the active one.
 */
public record VersionRange(int min, int max) {
  /** The version of a new log. */
  public static final int INITIAL_VERSION = 1;

  public static final VersionRange THIS_BUILD = new VersionRange(1, 1);

  /** A version takes one byte in an envelope and in a batch. */
  public static final int MAX_VERSION = 255;

  public VersionRange {
    Ranges.checkRange("min", min, 1, MAX_VERSION);
    Ranges.checkRange("max", max, min, MAX_VERSION);
  }

  public boolean containsVersion(int version) {
    return min <= version && version <= max;
  }

  /** Throws an {@link UnsupportedVersionException} unless this contains {@code activeVersion}. */
  public void checkVersion(int activeVersion) {
    if (!containsVersion(activeVersion)) {
      throw new UnsupportedVersionException(activeVersion, this);
    }
  }

  @Override
  public String toString() {
    return min == max ? "version " + min : "versions " + min + " to " + max;
  }
}
