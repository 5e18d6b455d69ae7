package dev.orderpipe.client;

import java.net.ConnectException;

/** The gateway has not opened its session, because its {@link GatewaySettings} forbid that. */
public final class SessionRefusedException extends ConnectException {
  /** The setting that prevented the session. */
  public enum Kind {
    /** A process that may be running holds the gateway ID, and {@code takeOver} is false. */
    GATEWAY_IN_USE,
    /** The log does not record a test cluster, and {@code testClusterOnly} is true. */
    NOT_A_TEST_CLUSTER
  }

  private final Kind kind;

  SessionRefusedException(Kind kind, int gatewayId) {
    super(
        switch (kind) {
          case GATEWAY_IN_USE ->
              "gateway "
                  + gatewayId
                  + " is in use by a process that is running, or is silent but may be";
          case NOT_A_TEST_CLUSTER -> "the running cluster was not created with 'init --test'";
        });
    this.kind = kind;
  }

  public Kind getKind() {
    return kind;
  }
}
