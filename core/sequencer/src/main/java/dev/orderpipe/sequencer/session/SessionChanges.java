package dev.orderpipe.sequencer.session;

import dev.orderpipe.protocol.Sessions;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * The opens and closes that wait for the log, in arrival order: at most one open per gateway or
 * operator nonce, and {@link Sessions#COUNT} of each kind.
 */
final class SessionChanges {
  record OpenRequest(ClientRoute route, long expectedNumber, long gatewayEpoch, long nonce) {}

  private record ClientKey(int principal, long operatorNonce) {}

  private final SequencedMap<ClientKey, OpenRequest> opens = new LinkedHashMap<>();
  private final SequencedSet<ClientSession> closes = new LinkedHashSet<>();

  /** Drops the request if the queue is full; the client repeats it. */
  void addOpen(ClientRoute route, long expectedNumber, long gatewayEpoch, long nonce) {
    if (opens.size() < Sessions.COUNT) {
      int principal = route.getPrincipal();
      opens.put(
          new ClientKey(principal, Sessions.isGateway(principal) ? 0 : nonce),
          new OpenRequest(new ClientRoute().copyFrom(route), expectedNumber, gatewayEpoch, nonce));
    }
  }

  void addClose(ClientSession session) {
    closes.add(session);
  }

  @Nullable OpenRequest pollOpen() {
    return opens.isEmpty() ? null : opens.sequencedValues().removeFirst();
  }

  @Nullable ClientSession pollClose() {
    return closes.isEmpty() ? null : closes.removeFirst();
  }
}
