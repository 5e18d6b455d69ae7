package dev.orderpipe.gateway.fix.store;

import java.io.IOException;

/** Opens the session stores of clients. */
@FunctionalInterface
public interface StoreProvider {
  /** Blocking and thread-safe. At most one store of each client may be in use. */
  SessionStore openStore(String clientName) throws IOException;
}
