package dev.orderpipe.gateway.net;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.orderpipe.gateway.monitoring.EventLog;
import dev.orderpipe.io.Clock;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the connections of all front ends. At the limit, a new one evicts the oldest
 * unauthenticated connection of the host that has the most, or else the oldest HTTP connection of
 * the client that has the most, if that has several. Thread-safe.
 */
public final class ConnectionLimit {
  public static final int MAX_CONNECTIONS = 16_384;

  /** For jars, selectors, stores, and evicted connections that are still closing. */
  private static final int RESERVED_DESCRIPTOR_COUNT = 256;

  private final Map<Object, SequencedSet<Permit>> permitsByHost = new LinkedHashMap<>();
  private final Map<Object, SequencedSet<Permit>> permitsByClient = new HashMap<>();
  private final int maxCount;
  private final EventLog log;
  private int count;
  private long overflowCount;

  public ConnectionLimit(int maxCount, Clock clock) {
    this.maxCount = maxCount;
    log = new EventLog(clock, "connections were closed at the limit");
  }

  /** Returns {@link #MAX_CONNECTIONS}, or what this process's limit on open files permits. */
  public static int computeMaxCount() {
    long descriptorCount =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount()
            : Long.MAX_VALUE;
    long usableCount = Math.max(descriptorCount / 2, descriptorCount - RESERVED_DESCRIPTOR_COUNT);
    return Math.clamp(usableCount, 1, MAX_CONNECTIONS);
  }

  /**
   * Counts a new connection.
   *
   * @param evictionListener gets the cause if the connection must close: on any thread, or during
   *     this call if there is no room. It must not block.
   */
  public synchronized Permit addConnection(InetAddress host, Consumer<String> evictionListener) {
    Permit permit = new Permit(host, evictionListener);
    Permit victim = count < maxCount ? null : selectVictim(permit);
    count++;
    permit.setUnauthenticated();
    if (victim != null) {
      String cause = "the gateway has reached its limit of " + maxCount + " connections";
      overflowCount++;
      log.logEvent(victim.host.getHostAddress(), "disconnected: " + cause);
      victim.release();
      victim.evictionListener.accept(cause);
    }
    return permit;
  }

  public int getMaxCount() {
    return maxCount;
  }

  public synchronized int getCount() {
    return count;
  }

  /** Returns how many connections were evicted or refused. */
  public synchronized long getOverflowCount() {
    return overflowCount;
  }

  private Permit selectVictim(Permit newPermit) {
    boolean hasUnauthenticated = !permitsByHost.isEmpty();
    return (hasUnauthenticated ? permitsByHost : permitsByClient)
        .values().stream()
            .max(Comparator.comparingInt(SequencedSet::size))
            .filter(permits -> hasUnauthenticated || permits.size() > 1)
            .map(SequencedSet::getFirst)
            .orElse(newPermit);
  }

  /** One connection's entry. After {@link #release} or an eviction, its methods do nothing. */
  public final class Permit {
    private final InetAddress host;
    private final Consumer<String> evictionListener;

    /** The map that holds this permit under {@link #owner}, or null if it cannot be evicted. */
    private @Nullable Map<Object, SequencedSet<Permit>> groups;

    private Object owner;
    private boolean isReleased;

    private Permit(InetAddress host, Consumer<String> evictionListener) {
      this.host = host;
      this.evictionListener = evictionListener;
      owner = host;
    }

    public void setUnauthenticated() {
      moveTo(permitsByHost, host);
    }

    /** Makes this one of the connections of a client that may have many. */
    public void setClient(String clientName) {
      moveTo(permitsByClient, clientName);
    }

    public void preventEviction() {
      moveTo(null, host);
    }

    public void release() {
      synchronized (ConnectionLimit.this) {
        preventEviction();
        count -= isReleased ? 0 : 1;
        isReleased = true;
      }
    }

    private void moveTo(@Nullable Map<Object, SequencedSet<Permit>> newGroups, Object newOwner) {
      synchronized (ConnectionLimit.this) {
        if (groups != null) {
          groups.computeIfPresent(
              owner, (_, permits) -> permits.remove(this) && permits.isEmpty() ? null : permits);
        }
        groups = isReleased ? null : newGroups;
        owner = newOwner;
        if (groups != null) {
          groups.computeIfAbsent(owner, _ -> new LinkedHashSet<>()).add(this);
        }
      }
    }
  }
}
