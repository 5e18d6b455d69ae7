package dev.orderpipe.protocol.config;

import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One machine.
 *
 * @param address carries the name by which the operator knows the machine
 * @param domain its failure domain, or null if it fails alone
 */
public record Host(InetAddress address, @Nullable String domain) {
  private static final Pattern DOMAIN_SYNTAX = Pattern.compile("[\\p{L}\\p{N} ._/:-]+");

  public Host {
    if (domain != null && !DOMAIN_SYNTAX.matcher(domain).matches()) {
      throw new IllegalArgumentException(
          "domain \"" + domain + "\" must consist of letters, digits, spaces and . _ / : -");
    }
    if (address.isAnyLocalAddress() || address.isMulticastAddress()) {
      throw new IllegalArgumentException(
          "host \"" + getName(address) + "\" is not the address of one machine");
    }
    // Slot tables and messages carry no scope ID, which names an interface of one machine only.
    if (address instanceof Inet6Address && address.isLinkLocalAddress()) {
      throw new IllegalArgumentException(
          "host \"%s\" has a link-local IPv6 address; use a global or unique local one"
              .formatted(getName(address)));
    }
  }

  /** Looks {@code name} up, unless it is an IP address. */
  public static Host resolve(String name, @Nullable String domain) {
    InetSocketAddress address = new InetSocketAddress(name, 0);
    if (name.isBlank() || address.isUnresolved()) {
      throw new IllegalArgumentException("host \"" + name + "\" cannot be resolved");
    }
    return new Host(address.getAddress(), domain);
  }

  /** Creates a host without a name lookup. */
  static Host ofIpAddress(String name, String ipAddress, @Nullable String domain) {
    try {
      return new Host(
          InetAddress.getByAddress(name, InetAddress.ofLiteral(ipAddress).getAddress()), domain);
    } catch (UnknownHostException e) {
      throw new IllegalStateException("an IP address has 4 or 16 bytes", e);
    }
  }

  public String getName() {
    return getName(address);
  }

  /** Unlike {@link InetAddress#getHostName}, this makes no reverse lookup. */
  public static String getName(InetAddress address) {
    return new InetSocketAddress(address, 0).getHostString();
  }
}
