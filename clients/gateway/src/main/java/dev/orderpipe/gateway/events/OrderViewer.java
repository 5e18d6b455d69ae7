package dev.orderpipe.gateway.events;

/** Selects the events that an {@link EventCursor} returns. */
public interface OrderViewer {
  /** It precedes the decoding of an event, unless that has the request of another client. */
  boolean coversOrder(long orderClientHash, long account);

  boolean receivesChange(OrderEvent event);
}
