package dev.orderpipe.gateway.events;

import org.jspecify.annotations.Nullable;

/** Reads the events in the order in which the gateway has applied them. It takes no lock. */
public final class EventCursor {
  /** Bounds the time of one call. */
  private static final int MAX_SKIPPED_RECORDS = 4096;

  private final FieldCodec input = new FieldCodec();
  private final OrderEvent event = new OrderEvent();
  private final EventRing ring;
  private long offset;
  private long eventOffset;
  private boolean hasLostEvents;

  EventCursor(EventRing ring) {
    this.ring = ring;
    offset = ring.getTail();
  }

  /** Returns where the next event is searched. */
  public long getOffset() {
    return offset;
  }

  /** Returns the offset from which the last returned event would be read again. */
  public long getEventOffset() {
    return eventOffset;
  }

  /** Moves to an offset that a cursor has returned. Any other number counts as a loss. */
  public EventCursor seekOffset(long newOffset) {
    hasLostEvents = !ring.isRecordStart(newOffset);
    offset = hasLostEvents && newOffset >= ring.getHead() ? ring.getTail() : newOffset;
    offset = Math.max(offset, ring.getHead());
    return this;
  }

  /** Like {@link #seekOffset}. The changes before the start of {@code viewer} are lost too. */
  public EventCursor resumeAt(long newOffset, Subscription viewer) {
    seekOffset(newOffset);
    hasLostEvents |= newOffset < viewer.getStartOffset();
    return this;
  }

  public EventCursor seekOldest() {
    offset = ring.getHead();
    return this;
  }

  /** Returns whether records were overwritten before they were read, since the last call. */
  public boolean pollLoss() {
    boolean result = hasLostEvents;
    hasLostEvents = false;
    return result;
  }

  /**
   * Returns the next change before {@code endOffset}, which is valid until the next call. It can
   * return null before it has reached {@code endOffset}.
   */
  public @Nullable OrderEvent nextChange(long endOffset, OrderViewer viewer) {
    return findEvent(endOffset, viewer, /* readsStates= */ false);
  }

  /** Like {@link #nextChange}, for the last record before {@code endOffset} of each order. */
  public @Nullable OrderEvent nextState(long endOffset, OrderViewer viewer) {
    return findEvent(endOffset, viewer, /* readsStates= */ true);
  }

  private @Nullable OrderEvent findEvent(long endOffset, OrderViewer viewer, boolean readsStates) {
    for (int count = 0; count < MAX_SKIPPED_RECORDS && offset < endOffset; count++) {
      eventOffset = offset;
      int length = ring.getLength(offset);
      boolean isRead =
          mayBeSelected(viewer)
              && !(readsStates && isSupersededBefore(endOffset))
              && ring.tryReadEvent(offset, input, event);
      if (!ring.isStored(offset)) {
        hasLostEvents = true;
        offset = ring.getHead();
        return null;
      }
      offset += length;
      if (isRead && isSelected(viewer, readsStates)) {
        return event;
      }
    }
    return null;
  }

  private boolean isSelected(OrderViewer viewer, boolean readsStates) {

    return readsStates
        ? viewer.coversOrder(event.clientHash, event.account)
        : event.change != OrderChange.NONE && viewer.receivesChange(event);
  }

  private boolean mayBeSelected(OrderViewer viewer) {
    int kind = ring.getKind(offset);
    return kind >= EventRing.EVENT
        && ((kind & EventRing.HAS_OTHER_REQUESTER) != 0
            || viewer.coversOrder(ring.getClientHash(offset), ring.getAccount(offset)));
  }

  private boolean isSupersededBefore(long endOffset) {
    long successor = ring.getSuccessor(offset);
    return successor != 0 && successor < endOffset;
  }
}
