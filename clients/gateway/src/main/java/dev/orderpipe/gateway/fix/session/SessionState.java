package dev.orderpipe.gateway.fix.session;

import dev.orderpipe.gateway.dispatch.RequestQuota;
import dev.orderpipe.gateway.fix.codec.FixVersion;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import dev.orderpipe.gateway.fix.codec.MessageWriter.Addressing;
import dev.orderpipe.gateway.fix.codec.ReplyRoute;
import dev.orderpipe.gateway.fix.store.SessionStore;
import dev.orderpipe.gateway.monitoring.ClientMetrics.Metric;
import org.jspecify.annotations.Nullable;

/**
 * What outlives a client's connections, until it logs on with sequence number 1. The stored inbound
 * number is that of {@link #firstRequest}, if any, so after a crash the client is asked to resend
 * every request whose last report was not stored.
 */
final class SessionState {
  final String clientName;
  final SessionOutput output;
  final RequestQuota.Share share;

  /** Set while the connection waits for {@link #share}. */
  boolean awaitsQuota;

  /** Set whenever the quota refuses a request. */
  boolean hasRefused;

  private final SessionContext context;

  // The unfinished requests are a linked list, in the order of their arrival.
  private @Nullable PendingRequest firstRequest;
  private @Nullable PendingRequest lastRequest;

  private ReplyRoute lastRoute = ReplyRoute.NONE;
  private long expectedNumber;

  SessionState(SessionContext context, String clientName, FixVersion version, SessionStore store) {
    this.context = context;
    this.clientName = clientName;
    Addressing addressing = new Addressing(version, SessionContext.GATEWAY_COMP_ID, clientName);
    output =
        new SessionOutput(context, store, addressing, context.metrics.getClientMetrics(clientName));
    share = context.quota.createShare();
    expectedNumber = store.getNextInboundNumber();
  }

  boolean isConnected() {
    return output.transmitter != null && !output.transmitter.isClosed();
  }

  /** Takes the session from a connection that is still draining. */
  void disconnect() {
    if (output.transmitter != null) {
      output.transmitter.detachSession();
    }
  }

  long getExpectedNumber() {
    return expectedNumber;
  }

  /** Call it after the message's request has been added, or its answer stored. */
  void setExpectedNumber(long number) {
    expectedNumber = number;
    storeInboundNumber();
  }

  /** After a reset, the numbers of earlier requests cannot be asked for again. */
  void restartInboundSequence() {
    for (PendingRequest request = firstRequest; request != null; request = request.next) {
      request.sequenceNumber = 2;
      request.outboundNumber = 1;
    }
    setExpectedNumber(2);
  }

  boolean hasPendingRequests() {
    return firstRequest != null;
  }

  /** {@code message} has the expected number. */
  PendingRequest addRequest(InboundMessage message) {
    PendingRequest request =
        context.requestPool.isEmpty() ? new PendingRequest() : context.requestPool.pop();
    lastRoute = ReplyRoute.readRoute(message, lastRoute);
    request.owner = this;
    request.route = lastRoute;
    request.sequenceNumber = expectedNumber;
    request.outboundNumber = output.store.getNextNumber();
    request.quotaUnits = RequestQuota.computeUnits(message.getByteCount());
    request.partition = PendingRequest.NOT_ADMITTED;
    request.previous = lastRequest;
    if (lastRequest == null) {
      firstRequest = request;
    } else {
      lastRequest.next = request;
    }
    lastRequest = request;
    output.metrics.addValueExclusively(Metric.FIX_REQUESTS_TOTAL, 1);
    output.metrics.addValueExclusively(Metric.FIX_UNANSWERED_REQUESTS, 1);
    return request;
  }

  boolean tryAdmit(PendingRequest request, int partition) {
    boolean isAdmitted = share.tryAcquire(partition, request.quotaUnits);
    if (isAdmitted) {
      request.partition = partition;
    } else {
      hasRefused = true;
    }
    return isAdmitted;
  }

  void removeRequest(PendingRequest request) {
    if (request.partition != PendingRequest.NOT_ADMITTED) {
      share.releaseUnits(request.partition, request.quotaUnits);
    }
    unlinkRequest(request);
    context.requestPool.push(request);
    output.metrics.addValueExclusively(Metric.FIX_UNANSWERED_REQUESTS, -1);
    storeInboundNumber();
    if (awaitsQuota && output.transmitter != null && !share.requiresPause()) {
      awaitsQuota = false;
      output.transmitter.resumeInput();
    }
  }

  private void unlinkRequest(PendingRequest request) {
    if (request.previous == null) {
      firstRequest = request.next;
    } else {
      request.previous.next = request.next;
    }
    if (request.next == null) {
      lastRequest = request.previous;
    } else {
      request.next.previous = request.previous;
    }
    request.owner = null;
    request.previous = null;
    request.next = null;
  }

  private void storeInboundNumber() {
    output.firstUnansweredNumber =
        firstRequest == null ? Long.MAX_VALUE : firstRequest.outboundNumber;
    if (!output.isClosed()) {
      output.store.setNextInboundNumber(
          firstRequest == null ? expectedNumber : firstRequest.sequenceNumber);
    }
  }
}
