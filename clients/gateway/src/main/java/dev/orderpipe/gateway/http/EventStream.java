package dev.orderpipe.gateway.http;

import static java.net.HttpURLConnection.HTTP_GONE;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.auth.ClientRegistry;
import dev.orderpipe.gateway.dispatch.SharedPipeline;
import dev.orderpipe.gateway.events.EventCursor;
import dev.orderpipe.gateway.events.OrderEvent;
import dev.orderpipe.gateway.events.OrderEvents;
import dev.orderpipe.gateway.events.Subscription;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * The body of {@code GET /v1/events}: one client's order events, as server-sent events. An event's
 * ID is the offset after it, so a stream that resumes there has no gap and no repetition.
 */
final class EventStream {
  static final String CONTENT_TYPE = "text/event-stream";

  private static final int MAX_STEPS_PER_POLL = 128;
  private static final long HEARTBEAT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

  private final OrderEvents events;
  private final ClientRegistry registry;
  private final SharedPipeline pipeline;
  private final Subscription subscription;
  private final EventCursor cursor;
  private Client client;
  private long clientChangeCount = -1;

  /** Whether the states of the orders are still being sent. */
  private boolean isInSnapshot;

  private boolean isStarted;
  private boolean isEnded;
  private boolean hasBacklog;
  private long heartbeatDeadlineNs = Long.MIN_VALUE;

  /** It can block. Throws {@link HttpError} if the events after the ID are not all stored. */
  EventStream(
      ApiRequest request,
      Client client,
      OrderEvents events,
      ClientRegistry registry,
      SharedPipeline pipeline) {
    this.client = client;
    this.events = events;
    this.registry = registry;
    this.pipeline = pipeline;
    String query = Objects.requireNonNullElse(request.uri().getQuery(), "");
    if (!query.matches("|snapshot=(true|false)|after=.*")) {
      throw new IllegalArgumentException(
          "the query must be after=ID or snapshot=true, but is '" + query + "'");
    }
    String id =
        request.lastEventId().isEmpty() && query.startsWith("after=")
            ? query.substring("after=".length())
            : request.lastEventId();
    if (!id.matches("[0-9]{1,18}") && (!id.isEmpty() || query.startsWith("after="))) {
      throw new IllegalArgumentException("'" + id + "' is not the ID of an event");
    }
    subscription = OrderIdFinder.subscribeClient(events, client);
    cursor = events.createCursor();
    isInSnapshot = id.isEmpty() && query.equals("snapshot=true");
    if (isInSnapshot) {
      cursor.seekOldest();
    } else if (!id.isEmpty() && cursor.resumeAt(Long.parseLong(id), subscription).pollLoss()) {
      throw new HttpError(
          HTTP_GONE,
          "this gateway does not have all events after "
              + id
              + "; start again with ?snapshot=true");
    }
  }

  boolean isEnded() {
    return isEnded;
  }

  /** Returns whether the last poll has left events for the next. */
  boolean hasBacklog() {
    return hasBacklog;
  }

  /** Returns the next part of the body, which may be empty. */
  String pollText(long nowNs) {
    StringBuilder text = new StringBuilder();
    long endOffset = events.getEndOffset();
    checkClient(text);
    if (!isStarted && !isInSnapshot) {
      isStarted = true;
      appendEvent(text, "start", "{}");
    }
    boolean mayRead = !isInSnapshot || subscription.isCompleteAt(endOffset);
    for (int step = 0;
        mayRead && !isEnded && step < MAX_STEPS_PER_POLL && cursor.getOffset() < endOffset;
        step++) {
      appendNextEvent(text, endOffset);
    }
    hasBacklog = mayRead && (cursor.getOffset() < endOffset || isInSnapshot);
    isInSnapshot &= !mayRead || cursor.getOffset() < endOffset;
    if (text.isEmpty() && nowNs >= heartbeatDeadlineNs) {
      appendEvent(text, "heartbeat", "{}");
    }
    if (!text.isEmpty()) {
      heartbeatDeadlineNs = nowNs + HEARTBEAT_INTERVAL_NS;
      events.recordUse(subscription);
    }
    return text.toString();
  }

  private void appendNextEvent(StringBuilder text, long endOffset) {
    OrderEvent event =
        isInSnapshot
            ? cursor.nextState(endOffset, subscription)
            : cursor.nextChange(endOffset, subscription);
    if (cursor.pollLoss() && !isInSnapshot) {
      endStream(
          text, "events were overwritten before they were read; start again with ?snapshot=true");
    } else if (event != null && client.permissions().accounts().contains(event.account)) {
      ObjectNode body = EventJson.formatState(event);
      if (!isInSnapshot) {
        EventJson.addChange(body, event, pipeline);
      }
      appendEvent(text, isInSnapshot ? "state" : "change", body.toString());
    }
  }

  private void checkClient(StringBuilder text) {
    long changeCount = registry.getChangeCount();
    if (changeCount != clientChangeCount) {
      clientChangeCount = changeCount;
      registry
          .findLatestVersion(client)
          .filter(subscription::matchesClient)
          .ifPresentOrElse(
              latest -> client = latest,
              () -> endStream(text, "this client's password or drop copy has changed"));
    }
  }

  private void endStream(StringBuilder text, String cause) {
    isEnded = true;
    appendEvent(
        text, "error", JsonNodeFactory.instance.objectNode().put("error", cause).toString());
  }

  /** An event has no ID if a stream could not resume after it. */
  private void appendEvent(StringBuilder text, String type, String data) {
    if (!isInSnapshot && !isEnded) {
      text.append("id: ").append(cursor.getOffset()).append('\n');
    }
    text.append("event: ").append(type).append("\ndata: ").append(data).append("\n\n");
  }
}
