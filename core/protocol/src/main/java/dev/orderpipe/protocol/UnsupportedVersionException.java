package dev.orderpipe.protocol;

/** This build cannot run in the partition's active version. */
public final class UnsupportedVersionException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnsupportedVersionException(int activeVersion, VersionRange supported) {
    super(
        "the cluster's active version is %d, but this build supports %s; install a build that supports version %d"
            .formatted(activeVersion, supported, activeVersion));
  }
}
