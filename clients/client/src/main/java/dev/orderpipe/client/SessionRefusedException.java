package dev.orderpipe.client;

import java.net.ConnectException;

/** The gateway has not opened its session, because its settings forbid that. */
public final class SessionRefusedException extends ConnectException {
  /** The setting that prevented the session. */
  public enum Kind {
    /** A process that may be running holds the gateway ID, and {@code takeOver} is false. */
    GATEWAY_IN_USE,
    /** The log does not record a test cluster, and {@code testClusterOnly} is true. */
    NOT_A_TEST_CLUSTER,
    /** A fixed setting of this {@code cluster.toml} differs from that of the running cluster. */
    CONFIGURATION_MISMATCH,
    /** An operator has revoked the key. */
    KEY_REVOKED
  }

  private final Kind kind;

  SessionRefusedException(Kind kind, String message) {
    super(message);
    this.kind = kind;
  }

  /** Requires a kind whose message has no other value than {@code gatewayId}. */
  SessionRefusedException(Kind kind, int gatewayId) {
    this(
        kind,
        kind == Kind.GATEWAY_IN_USE
            ? "gateway "
                + gatewayId
                + " is in use by a process that is running, or is silent but may be"
            : "the running cluster was not created with 'init --test'");
  }

  public Kind getKind() {
    return kind;
  }
}
