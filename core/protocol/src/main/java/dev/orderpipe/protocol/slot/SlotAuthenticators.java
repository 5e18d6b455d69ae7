package dev.orderpipe.protocol.slot;

import dev.orderpipe.protocol.auth.Authenticator;
import dev.orderpipe.protocol.auth.Key;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * The authenticators of slot datagrams, at most one per valid principal. Every client asks for each
 * new table, and deriving its key each time would stall the polling thread. Not thread-safe.
 */
public final class SlotAuthenticators {
  private static final String PURPOSE = "slot datagram";

  private final Map<Integer, Authenticator> authenticators = new HashMap<>();
  private final IntFunction<Key> keysByPrincipal;

  public SlotAuthenticators(IntFunction<Key> keysByPrincipal) {
    this.keysByPrincipal = keysByPrincipal;
  }

  Authenticator getAuthenticator(int principal) {
    return authenticators.computeIfAbsent(
        principal, _ -> new Authenticator(keysByPrincipal.apply(principal), PURPOSE));
  }
}
