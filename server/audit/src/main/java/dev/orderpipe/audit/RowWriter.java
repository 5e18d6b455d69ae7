package dev.orderpipe.audit;

import dev.orderpipe.subscriber.FeedEvent;
import java.io.Closeable;
import java.io.Flushable;
import java.io.IOException;

/** Writes events as the rows of an export. Closing it closes its stream. */
public interface RowWriter extends Flushable, Closeable {
  void writeRow(FeedEvent event) throws IOException;
}
