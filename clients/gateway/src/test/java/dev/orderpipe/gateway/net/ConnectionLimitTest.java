package dev.orderpipe.gateway.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.orderpipe.gateway.net.ConnectionLimit.Permit;
import dev.orderpipe.io.system.SystemClock;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionLimitTest {
  private final ConnectionLimit limit = new ConnectionLimit(3, new SystemClock());
  private final List<String> evictedNames = new ArrayList<>();

  @Test
  void evictsFromTheHostWithTheMostUnauthenticatedConnections() {
    addConnection("a1", 1);
    addConnection("b1", 2);
    addConnection("b2", 2);
    addConnection("a2", 1);

    assertThat(evictedNames).containsExactly("b1");
    assertThat(limit.getCount()).isEqualTo(3);
  }

  @Test
  void oneClientsConnectionsLockNoOtherOut() {
    addConnection("a1", 1).setClient("a");
    Permit evicted = addConnection("b1", 1);
    evicted.setClient("b");
    addConnection("b2", 1).setClient("b");
    addConnection("c1", 1);
    evicted.release();

    assertThat(evictedNames).containsExactly("b1");
    assertThat(limit.getCount()).isEqualTo(3);
  }

  @Test
  void refusesANewConnectionIfEachClientHasOnlyOne() {
    addConnection("a", 1).setClient("a");
    addConnection("b", 1).preventEviction();
    Permit closed = addConnection("c", 1);
    closed.preventEviction();
    addConnection("refused", 1);
    closed.release();
    addConnection("admitted", 1);

    assertThat(evictedNames).containsExactly("refused");
    assertThat(limit.getOverflowCount()).isOne();
  }

  private Permit addConnection(String name, int host) {
    return limit.addConnection(
        InetAddress.ofLiteral("127.0.0." + host), _ -> evictedNames.add(name));
  }
}
