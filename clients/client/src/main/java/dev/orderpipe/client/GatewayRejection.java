package dev.orderpipe.client;

import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.record.BatchLayout;
import dev.orderpipe.protocol.record.GatewayRejectionEncoder;
import dev.orderpipe.protocol.record.OrderCapacity;
import dev.orderpipe.protocol.record.Side;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CodingErrorAction;
import java.nio.charset.StandardCharsets;

/**
 * An order or a replace that a gateway has rejected by itself. A field that it could not parse is
 * 0, {@code NULL_VAL} or empty, so {@code cause} should quote that. Texts are cut to their limits.
 *
 * @param quantity see {@link dev.orderpipe.protocol.Quantities}
 * @param price see {@link dev.orderpipe.protocol.Prices}
 */
public record GatewayRejection(
    boolean isReplace,
    long account,
    String id,
    String symbol,
    Side side,
    long quantity,
    long price,
    long transactTimeMicros,
    String trader,
    OrderCapacity capacity,
    String client,
    String cause) {
  void encodeTo(GatewayRejectionEncoder target) {
    target.account(account).quantity(quantity).price(price).side(side).capacity(capacity);
    target.transactTimeMicros(transactTimeMicros).isReplace(Flags.encode(isReplace));
    target.client(cutText(client, Limits.MAX_ID_LENGTH));
    target.requestId(cutText(id, Limits.MAX_ID_LENGTH));
    target.symbol(cutText(symbol, Limits.MAX_SYMBOL_LENGTH));
    target.trader(cutText(trader, Limits.MAX_TRADER_LENGTH));
    target.cause(cutText(cause, BatchLayout.MAX_BODY_BYTES - target.encodedLength() - 1));
  }

  /** Returns the longest prefix that takes at most {@code maxBytes} of UTF-8. */
  private static String cutText(String text, int maxBytes) {
    CharBuffer characters = CharBuffer.wrap(text);
    StandardCharsets.UTF_8
        .newEncoder()
        .onMalformedInput(CodingErrorAction.REPLACE)
        .encode(characters, ByteBuffer.allocate(maxBytes), true);
    return text.substring(0, characters.position());
  }
}
