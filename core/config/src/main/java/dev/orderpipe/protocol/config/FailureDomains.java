package dev.orderpipe.protocol.config;

import java.net.InetAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The sets of machines that can fail together. A machine that is in no set fails alone. */
public record FailureDomains(Map<InetAddress, String> namesByHost) {
  public static final FailureDomains NONE = new FailureDomains(Map.of());

  public FailureDomains {
    namesByHost = Map.copyOf(namesByHost);
  }

  public static FailureDomains of(List<Host> hosts) {
    Map<InetAddress, String> names = new HashMap<>();
    for (Host host : hosts) {
      if (host.domain() != null) {
        names.put(host.address(), host.domain());
      }
    }
    return new FailureDomains(names);
  }

  /** Returns whether the two hosts are the same machine, or are in the same domain. */
  public boolean canFailTogether(InetAddress first, InetAddress second) {
    String domain = findDomain(first);
    return first.equals(second) || (domain != null && domain.equals(findDomain(second)));
  }

  public @Nullable String findDomain(InetAddress host) {
    return namesByHost.get(host);
  }
}
