package dev.orderpipe.protocol.auth;

import java.io.IOException;
import java.util.function.UnaryOperator;

/** Durable storage for one {@link KeyBundle}, which several processes can share. Blocking. */
public interface KeyStore {
  KeyBundle readKeys() throws IOException;

  /** Replaces the content atomically by the result of {@code change}, and returns that. */
  KeyBundle updateKeys(UnaryOperator<KeyBundle> change) throws IOException;
}
