package dev.orderpipe.gateway.fix.session;

import dev.orderpipe.gateway.dispatch.RequestQuota;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import dev.orderpipe.gateway.fix.codec.ReplyRoute;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One session's unfinished requests, as a linked list in the order of their arrival. */
final class PendingRequests {
  private final RequestQuota.Share share;
  private final Queue<PendingRequest> pool;
  private final Runnable removalListener;
  private @Nullable PendingRequest first;
  private @Nullable PendingRequest last;
  private ReplyRoute lastRoute = ReplyRoute.NONE;
  private boolean hasRefused;

  PendingRequests(SessionContext context, Runnable removalListener) {
    share = context.quota.createShare();
    pool = context.requestPool;
    this.removalListener = removalListener;
  }

  boolean isEmpty() {
    return first == null;
  }

  boolean requiresPause() {
    return share.requiresPause();
  }

  /** Returns whether the quota has refused a request since the previous call. */
  boolean pollRefusal() {
    boolean result = hasRefused;
    hasRefused = false;
    return result;
  }

  PendingRequest addRequest(InboundMessage message, long sequenceNumber) {
    PendingRequest request = pool.isEmpty() ? new PendingRequest() : pool.remove();
    lastRoute = ReplyRoute.readRoute(message, lastRoute);
    request.owner = this;
    request.route = lastRoute;
    request.sequenceNumber = sequenceNumber;
    request.quotaUnits = RequestQuota.computeUnits(message.getByteCount());
    request.partition = PendingRequest.NOT_ADMITTED;
    request.previous = last;
    if (last == null) {
      first = request;
    } else {
      last.next = request;
    }
    last = request;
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
    if (request.previous == null) {
      first = request.next;
    } else {
      request.previous.next = request.next;
    }
    if (request.next == null) {
      last = request.previous;
    } else {
      request.next.previous = request.previous;
    }
    request.owner = null;
    request.previous = null;
    request.next = null;
    request.route = ReplyRoute.NONE;
    pool.add(request);
    removalListener.run();
  }
}
