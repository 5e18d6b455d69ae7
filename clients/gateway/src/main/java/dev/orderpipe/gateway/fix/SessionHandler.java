package dev.orderpipe.gateway.fix;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.orderpipe.gateway.auth.PermissionException;
import dev.orderpipe.gateway.auth.Permissions;
import dev.orderpipe.gateway.dispatch.ClientRequest;
import dev.orderpipe.gateway.dispatch.Dispatcher;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.FieldNotFound;
import quickfix.Session;

/**
 * Submits one session's requests, in the order of arrival within each partition. Called on that
 * session's thread.
 */
final class SessionHandler {
  /** The session layer disconnects a client whose SendingTime is further from our clock. */
  static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(2);

  private static final int MAX_UNANSWERED_REQUESTS = 16_384;
  private static final Logger LOG = LoggerFactory.getLogger(SessionHandler.class);

  private final Map<Integer, PartitionQueue> queuesByPartition = new HashMap<>();
  private final Session session;
  private final Permissions permissions;
  private final Dispatcher dispatcher;

  SessionHandler(Session session, Permissions permissions, Dispatcher dispatcher) {
    this.session = session;
    this.permissions = permissions;
    this.dispatcher = dispatcher;
  }

  void handleRequest(FixRequest request) throws FieldNotFound {
    ClientRequest content;
    try {
      content = request.toClientRequest(permissions);
    } catch (IllegalArgumentException | PermissionException e) {
      session.send(FixReports.reportInvalid(request, e));
      return;
    }
    Instant creationTime = request.getTransactTime();
    boolean isResend = request.isMarkedAsResend();
    var _ =
        getQueue(content.account())
            .addRequest(
                () ->
                    isResend
                        ? dispatcher.prepareResend(content, creationTime, MAX_CLOCK_SKEW)
                        : completedFuture(dispatcher.prepareRequest(content, creationTime)),
                answer -> session.send(FixReports.reportAnswer(request, content.account(), answer)))
            .exceptionally(this::logFailure);
  }

  private PartitionQueue getQueue(long account) {
    return queuesByPartition.computeIfAbsent(
        dispatcher.getPartition(account),
        _ -> new PartitionQueue(MAX_UNANSWERED_REQUESTS, dispatcher.getPartitionCount() == 1));
  }

  private @Nullable Void logFailure(Throwable failure) {
    LOG.error("{}: cannot answer a request", session.getSessionID(), failure);
    return null;
  }
}
