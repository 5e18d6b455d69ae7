package dev.orderpipe.sequencer.session;

import dev.orderpipe.protocol.NodeId;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** The path on which a client's message arrived, and its answer returns. Mutable, for reuse. */
final class ClientRoute {
  private static final InetSocketAddress UNSET_ADDRESS = InetSocketAddress.createUnresolved("", 0);

  private int principal;
  private int keyIssue;
  private InetSocketAddress address = UNSET_ADDRESS;
  private @Nullable NodeId relay;

  /** {@code relay} is the follower that forwarded the message, if any. */
  ClientRoute set(int principal, InetSocketAddress address, @Nullable NodeId relay) {
    this.principal = principal;
    this.address = address;
    this.relay = relay;
    return this;
  }

  ClientRoute copyFrom(ClientRoute other) {
    keyIssue = other.keyIssue;
    return set(other.principal, other.address, other.relay);
  }

  void setKeyIssue(int issue) {
    keyIssue = issue;
  }

  /** Returns the issue of the key that authenticated the message. */
  int getKeyIssue() {
    return keyIssue;
  }

  int getPrincipal() {
    return principal;
  }

  InetSocketAddress getAddress() {
    return address;
  }

  @Nullable NodeId getRelay() {
    return relay;
  }
}
