package dev.orderpipe.gateway.fix;

import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.dispatch.Dispatcher;
import dev.orderpipe.gateway.net.Endpoint;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Set;
import javax.net.ssl.SSLContext;
import org.apache.mina.core.filterchain.IoFilterChain;
import org.apache.mina.filter.ssl.SslFilter;
import org.jspecify.annotations.Nullable;
import quickfix.Acceptor;
import quickfix.ConfigError;
import quickfix.FixVersions;
import quickfix.NoopStoreFactory;
import quickfix.RuntimeError;
import quickfix.Session;
import quickfix.SessionFactory;
import quickfix.SessionID;
import quickfix.SessionSettings;
import quickfix.ThreadedSocketAcceptor;
import quickfix.fix44.MessageFactory;
import quickfix.mina.NetworkingOptions;

/**
 * The FIX 4.4 acceptor, with one session per client. It stores no messages: the cluster has the
 * decisions, and a client recovers them by resending its requests through any gateway.
 */
public final class FixServer implements AutoCloseable {
  /** Reading from a connection pauses while this many of its messages are queued. */
  private static final int MAX_QUEUED_MESSAGES = 4096;

  /** A client with this many unread reports is disconnected. */
  private static final int MAX_QUEUED_REPORTS = 65_536;

  private final ThreadedSocketAcceptor acceptor;

  private FixServer(ThreadedSocketAcceptor acceptor) {
    this.acceptor = acceptor;
  }

  public static FixServer start(Endpoint endpoint, ClientRegistry clients, Dispatcher dispatcher)
      throws IOException {
    try {
      ThreadedSocketAcceptor acceptor =
          ThreadedSocketAcceptor.newBuilder()
              .withApplication(new FixApplication(clients, dispatcher))
              .withSettings(createSettings(endpoint.address(), clients.getNames()))
              .withMessageStoreFactory(new NoopStoreFactory())
              .withMessageFactory(new MessageFactory())
              .withLogFactory(SessionLog::new)
              .withQueueWatermarks(MAX_QUEUED_MESSAGES / 2, MAX_QUEUED_MESSAGES)
              .build();
      acceptor.setIoFilterChainBuilder(chain -> addFilters(chain, endpoint.tls(), clients));
      acceptor.start();
      return new FixServer(acceptor);
    } catch (ConfigError | RuntimeError e) {
      throw endpoint.createBindError(e);
    }
  }

  /** Logs out all sessions. */
  @Override
  public void close() {
    acceptor.stop();
  }

  private static void addFilters(
      IoFilterChain chain, @Nullable SSLContext tls, ClientRegistry clients) {
    MessageSizeFilter.addToChain(chain);
    chain.addLast("logon", new LogonFilter(clients));
    chain.addLast("sequence-gap", new SequenceGapFilter());
    if (tls != null) {
      chain.addFirst("tls", new SslFilter(tls));
    }
  }

  static SessionSettings createSettings(InetSocketAddress address, Set<String> clientNames) {
    SessionSettings settings = new SessionSettings();
    settings.setString(
        Acceptor.SETTING_SOCKET_ACCEPT_ADDRESS, address.getAddress().getHostAddress());
    settings.setLong(Acceptor.SETTING_SOCKET_ACCEPT_PORT, address.getPort());
    settings.setBool(NetworkingOptions.SETTING_SOCKET_REUSE_ADDRESS, true);
    settings.setBool(Session.SETTING_NON_STOP_SESSION, true);
    settings.setBool(Session.SETTING_RESET_ON_LOGON, true);
    settings.setBool(Session.SETTING_PERSIST_MESSAGES, false);
    settings.setBool(Session.SETTING_VALIDATE_USER_DEFINED_FIELDS, false);
    settings.setLong(Session.SETTING_MAX_LATENCY, SessionHandler.MAX_CLOCK_SKEW.toSeconds());
    settings.setLong(Session.SETTING_MAX_SCHEDULED_WRITE_REQUESTS, MAX_QUEUED_REPORTS);
    for (String name : clientNames) {
      settings.setString(
          new SessionID(FixVersions.BEGINSTRING_FIX44, LogonFilter.GATEWAY_COMP_ID, name),
          SessionFactory.SETTING_CONNECTION_TYPE,
          SessionFactory.ACCEPTOR_CONNECTION_TYPE);
    }
    return settings;
  }
}
