package dev.orderpipe.client;

import java.util.List;

/**
 * A part of a list. Any page may be empty, and an entry may appear in several if the list changes.
 *
 * @param nextCursor the cursor of the next page's query, or 0 in the last page
 */
public record Page<T>(List<T> entries, long nextCursor) {
  public Page {
    entries = List.copyOf(entries);
  }
}
