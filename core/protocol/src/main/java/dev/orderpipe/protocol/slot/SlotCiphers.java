package dev.orderpipe.protocol.slot;

import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.Primitives;
import dev.orderpipe.protocol.auth.SivCipher;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * The ciphers of slot datagrams, at most one per valid principal. Every client asks for each new
 * table, and deriving its key each time would stall the polling thread. Not thread-safe.
 */
public final class SlotCiphers {
  private static final String PURPOSE = "slot datagram";

  private final Map<Integer, SivCipher> ciphers = new HashMap<>();
  private final Primitives primitives = Primitives.createPortable();
  private final IntFunction<Key> keysByPrincipal;

  public SlotCiphers(IntFunction<Key> keysByPrincipal) {
    this.keysByPrincipal = keysByPrincipal;
  }

  SivCipher getCipher(int principal) {
    return ciphers.computeIfAbsent(
        principal, _ -> new SivCipher(primitives, keysByPrincipal.apply(principal), PURPOSE));
  }
}
