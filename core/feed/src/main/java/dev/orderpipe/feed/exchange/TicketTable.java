package dev.orderpipe.feed.exchange;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Lets a sequencer serve each authenticated feed request once, so that a captured one is useless. A
 * client whose ticket was evicted asks for another. Thread-safe.
 */
public final class TicketTable {
  /** Marks a request for a ticket. */
  public static final long NO_TICKET = 0;

  private static final int MAX_TICKETS = 256;
  private static final int MAX_NONCES = 4096;

  /** The number of requests that may count up from one issued ticket. */
  private static final long TICKET_SPACING = 1L << 40;

  /** Both are ordered oldest first. */
  private final SequencedSet<Long> validTickets = new LinkedHashSet<>();

  private final SequencedSet<Long> answeredNonces = new LinkedHashSet<>();
  private long lastIssuedTicket;

  /** {@code randomSeed} keeps the tickets of different processes apart. */
  public TicketTable(long randomSeed) {
    lastIssuedTicket = randomSeed;
  }

  /**
   * Answers the request with {@code nonce} only once, because an answer keeps a connection open.
   */
  public synchronized long issueTicket(long nonce) throws IOException {
    if (answeredNonces.contains(nonce)) {
      throw new IOException("the request for a ticket is a replay");
    }
    addBounded(answeredNonces, nonce, MAX_NONCES);
    lastIssuedTicket += TICKET_SPACING + 1;
    addBounded(validTickets, lastIssuedTicket, MAX_TICKETS);
    return lastIssuedTicket;
  }

  /** Replaces {@code ticket} by the next higher one, or throws if it is not valid. */
  public synchronized void redeemTicket(long ticket) throws IOException {
    if (!validTickets.remove(ticket)) {
      throw new IOException("the feed request is a replay, or its ticket has expired");
    }
    validTickets.add(ticket + 1);
  }

  private static void addBounded(SequencedSet<Long> values, long value, int maxSize) {
    values.add(value);
    if (values.size() > maxSize) {
      values.removeFirst();
    }
  }
}
