package dev.orderpipe.protocol.record;

/**
 * The body of every record that has a request ID. Only {@link RequestEncoder} and {@link
 * RequestReader} use it.
 *
 * <pre>
 * epoch day  2 bytes, 0 if the request is undated
 * descriptor 2 bytes: the lengths of the three numbers, the side, and three flags
 * id         see {@link IdCodec}
 * order ID   likewise, if the type has one
 * account    1 to 8 bytes
 * quantity   0 to 8 bytes; see Quantities
 * price      0 to 8 bytes; see Prices. Also an amount
 * symbol     a length byte and the characters, with HAS_SYMBOL
 * options    with HAS_OPTIONS, a byte with one bit for each optional field, and those fields in
 *            the order of their bits. The unused bits are for the fields of later versions.
 * </pre>
 *
 * Numbers are little-endian, without their leading zero bytes.
 */
final class RequestLayout {
  static final int EPOCH_DAY_OFFSET = 0;
  static final int DESCRIPTOR_OFFSET = 2;
  static final int ID_OFFSET = 4;

  /** The descriptor's lowest bits are the account's length minus 1. */
  static final int ACCOUNT_LENGTH_MASK = 0x7;

  static final int LENGTH_MASK = 0xf;
  static final int QUANTITY_LENGTH_SHIFT = 3;
  static final int PRICE_LENGTH_SHIFT = 7;
  static final int SIDE_SHIFT = 11;
  static final int SIDE_MASK = 0x3;
  static final int HAS_SYMBOL = 1 << 13;
  static final int POSSIBLE_RESEND = 1 << 14;
  static final int HAS_OPTIONS = 1 << 15;

  /** 2 bytes with the epoch day of the order that a venue event names. */
  static final int OPTION_ORDER_DAY = 1;

  /** A length byte and the name of the authenticated client. */
  static final int OPTION_CLIENT = 2;

  /** 1 byte; see {@link RequestVariants}. */
  static final int OPTION_VARIANT = 4;

  // The remaining options are for the audit, and are not among the request's values.

  /** 8 bytes with the sender's time in microseconds since the epoch. */
  static final int OPTION_TRANSACT_TIME = 8;

  /** 1 byte with the value of an {@link OrderCapacity}. */
  static final int OPTION_CAPACITY = 16;

  /** A length byte and the trader's name. */
  static final int OPTION_TRADER = 32;

  /** No bytes. The request may only repeat a decision, which is not among its values either. */
  static final int OPTION_EXPIRED = 64;

  static final int ALL_OPTIONS = 2 * OPTION_EXPIRED - 1;

  private RequestLayout() {}
}
