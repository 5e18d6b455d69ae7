package dev.orderpipe.protocol.config;

import dev.orderpipe.protocol.Ranges;
import java.net.InetSocketAddress;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text form of a node address: {@code host:port}, with an IPv6 host in brackets. */
public final class HostAndPort {
  public static final int MAX_PORT = 65_535;
  private static final Pattern SYNTAX = Pattern.compile("(?:\\[(.+)]|([^:]+)):(\\d{1,9})");

  private HostAndPort() {}

  /** Parses {@code text} and looks its host up. */
  public static InetSocketAddress parse(String text) {
    return parse(text, name -> Host.resolve(name, null));
  }

  static InetSocketAddress parse(String text, Function<String, Host> hostsByName) {
    Matcher matcher = SYNTAX.matcher(text.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException("\"" + text + "\" must have the form host:port");
    }
    String name = matcher.group(matcher.group(1) == null ? 2 : 1);
    return createAddress(hostsByName.apply(name), Integer.parseInt(matcher.group(3)));
  }

  static InetSocketAddress createAddress(Host host, int port) {
    Ranges.checkRange("port", port, 1, MAX_PORT);
    return new InetSocketAddress(host.address(), port);
  }

  public static String format(InetSocketAddress address) {
    String host = address.getHostString();
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + address.getPort();
  }
}
