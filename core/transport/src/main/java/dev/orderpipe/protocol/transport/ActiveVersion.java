package dev.orderpipe.protocol.transport;

import dev.orderpipe.protocol.NodeId;
import dev.orderpipe.protocol.UnsupportedVersionException;
import dev.orderpipe.protocol.VersionRange;

/**
 * The version in which one endpoint sends: the highest that it supports and knows to be active. A
 * sequencer learns that from its log, and every endpoint from the envelopes of nodes. It never
 * decreases. Only the getters are thread-safe.
 */
public final class ActiveVersion {
  private final VersionRange supported;
  private Runnable flushMessages = () -> {};
  private volatile int version;

  /** Bit i is set if the node with index i has sent in a version above {@code supported}. */
  private int newerNodes;

  ActiveVersion(VersionRange supported) {
    this.supported = supported;
    version = supported.min();
  }

  public VersionRange getSupported() {
    return supported;
  }

  public int getVersion() {
    return version;
  }

  /**
   * Records that {@code activeVersion} has been activated.
   *
   * @throws UnsupportedVersionException if this build does not support it
   */
  public void activateVersion(int activeVersion) {
    supported.checkVersion(activeVersion);
    if (activeVersion > version) {
      flushMessages.run(); // The pending messages are encoded in the old version.
      version = activeVersion;
    }
  }

  void setFlushAction(Runnable action) {
    flushMessages = action;
  }

  /** A client keeps its own version if the nodes' is newer, and they answer it in that. */
  void followNode(int sourceVersion) {
    if (sourceVersion > version) {
      activateVersion(Math.min(sourceVersion, supported.max()));
    }
  }

  /** Stops this node once two nodes have sent in a newer version, because one may be faulty. */
  void recordNewerNode(int source, int sourceVersion) {
    newerNodes |= 1 << source;
    if (Integer.bitCount(newerNodes) >= NodeId.MAJORITY) {
      supported.checkVersion(sourceVersion);
    }
  }
}
