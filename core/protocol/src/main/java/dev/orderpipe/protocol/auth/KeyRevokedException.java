package dev.orderpipe.protocol.auth;

import java.io.IOException;

/** A node has answered that the key of this process is revoked. Retrying is useless. */
public final class KeyRevokedException extends IOException {
  public KeyRevokedException(int principal) {
    super(describeRevocation(principal));
  }

  public static String describeRevocation(int principal) {
    return "the key of %s is revoked; 'orderpipe issue-key' writes a new one"
        .formatted(Principals.describePrincipal(principal));
  }
}
