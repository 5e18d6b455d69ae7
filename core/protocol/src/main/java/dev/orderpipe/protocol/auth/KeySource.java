package dev.orderpipe.protocol.auth;

/** A fixed {@link Key}, or a {@link Keyring} that follows rotations. */
public interface KeySource {
  /** {@code principal} is the holder of a fixed key. A keyring knows its own. */
  Keyring openKeyring(int principal);
}
