package dev.orderpipe.protocol;

/** The fixed limits of the wire format. */
public final class Limits {
  public static final int MIN_DATAGRAM_BYTES = 1200;
  public static final int MAX_DATAGRAM_BYTES = 65_000;

  /** The least capacity of a packet between nodes: the unit that shares a tag, and a loss. */
  private static final int MIN_PACKET_BYTES = 25_000;

  public static final int MAX_GATEWAY_ID = 1000;

  /** The most operators that can have a valid key of their own at once. */
  public static final int MAX_NAMED_OPERATORS = 64;

  public static final int MAX_ACCOUNTS = 1_000_000_000;
  public static final int MAX_OPEN_ORDERS = 1_000_000_000;
  public static final int MAX_ID_LENGTH = 64;
  public static final int MAX_SYMBOL_LENGTH = 24;
  public static final int MAX_TRADER_LENGTH = 32;
  public static final int MAX_INSTRUMENTS = 1_500_000;
  public static final int MAX_MULTIPLIER = 1_000_000;

  /** The UTF-8 lengths of the operator name and the cause that an operator command records. */
  public static final int MAX_OPERATOR_BYTES = 64;

  public static final int MAX_CAUSE_BYTES = 160;

  /** The limit in a command that also holds a client's name or a symbol. */
  public static final int MAX_SHORT_CAUSE_BYTES = 112;

  /** In an order limit, -1 leaves a value as it is, and in an exposure limit it means none. */
  public static final int UNSPECIFIED = -1;

  /**
   * How far a session may send beyond its oldest unanswered request. The reply stage keeps as many
   * replies per session, so it can always send them again.
   */
  public static final int SESSION_WINDOW = 16_384;

  /** An upper bound of the envelope, the tag and all message headers around one batch payload. */
  public static final int MAX_BATCH_OVERHEAD_BYTES = 176;

  /** The records in one {@code PrefetchRequests} message. It fits the smallest datagram. */
  public static final int MAX_PREFETCH_RECORD_BYTES = 768;

  private Limits() {}

  /** Returns the capacity of a packet between nodes, which is sent as one or more datagrams. */
  public static int getPacketBytes(int datagramBytes) {
    return Math.max(datagramBytes, MIN_PACKET_BYTES);
  }

  /** Returns the largest batch payload that fits a datagram or packet of {@code capacityBytes}. */
  public static int getMaxPayloadBytes(int capacityBytes) {
    return capacityBytes - MAX_BATCH_OVERHEAD_BYTES;
  }
}
