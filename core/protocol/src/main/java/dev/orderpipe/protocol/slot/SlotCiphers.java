package dev.orderpipe.protocol.slot;

import dev.orderpipe.protocol.auth.Key;
import dev.orderpipe.protocol.auth.PeerKeys;
import dev.orderpipe.protocol.auth.Primitives;
import dev.orderpipe.protocol.auth.SivCipher;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The ciphers of slot datagrams, at most one per principal. Every client asks for each new table,
 * and deriving its key each time would stall the polling thread. Not thread-safe.
 */
public final class SlotCiphers {
  private static final String PURPOSE = "slot datagram";

  private record Entry(int generation, int issue, SivCipher cipher) {}

  private final Map<Integer, Entry> entriesByPrincipal = new HashMap<>();
  private final Primitives primitives;
  private final PeerKeys keys;

  public SlotCiphers(Primitives primitives, PeerKeys keys) {
    this.primitives = primitives;
    this.keys = keys;
  }

  int findGeneration(int keyId) {
    return keys.findGeneration(keyId);
  }

  /** Returns null unless this process has that key. */
  @Nullable SivCipher findCipher(int principal, int generation, int issue) {
    Entry entry = entriesByPrincipal.get(principal);
    if (entry == null || entry.generation != generation || entry.issue != issue) {
      Key key = keys.findKey(principal, generation, issue);
      if (key == null) {
        return null;
      }
      entry = new Entry(generation, issue, new SivCipher(primitives, key, PURPOSE));
      entriesByPrincipal.put(principal, entry);
    }
    return entry.cipher;
  }
}
