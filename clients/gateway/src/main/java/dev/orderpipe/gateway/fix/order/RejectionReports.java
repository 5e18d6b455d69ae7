package dev.orderpipe.gateway.fix.order;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.client.GatewayRejection;
import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.fix.codec.FieldException;
import dev.orderpipe.gateway.fix.codec.FieldValue;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import dev.orderpipe.gateway.input.FieldParser;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Prices;
import dev.orderpipe.protocol.Quantities;

/** Describes, for the audit, an order or a replace that the gateway has not submitted. */
final class RejectionReports {
  private RejectionReports() {}

  static GatewayRejection describeRequest(FixRequest request, String cause) {
    return new GatewayRejection(
        request.type == RequestType.REPLACE,
        request.account != 0
            ? request.account
            : FieldParser.parseOrZero(request.accountText, AccountIds::parse),
        request.id.toString(),
        request.symbol.toString(),
        FixCodes.findSide(request.side),
        FieldParser.parseOrZero(request.quantity, Quantities::parse),
        FieldParser.parseOrZero(request.price, Prices::parse),
        request.transactMicros,
        request.auditFields.getTrader().toString(),
        request.auditFields.getCapacity(),
        request.clientName,
        cause);
  }

  /** For a message that violates FIX itself. It takes the first value of each field. */
  static GatewayRejection describeMessage(
      RequestType type, InboundMessage message, Client client, FieldException error) {
    FixRequest request = new FixRequest();
    request.type = type;
    request.clientName = client.name();
    request.auditFields.readFields(message);
    for (int index = message.getFieldCount() - 1; index >= 0; index--) {
      FieldValue value = message.getValueAt(index);
      switch (message.getTag(index)) {
        case FIX44Tags.Account -> request.accountText.clear().appendText(value);
        case FIX44Tags.ClOrdID -> request.id.clear().appendText(value);
        case FIX44Tags.Symbol -> request.symbol.clear().appendText(value);
        case FIX44Tags.OrderQty -> request.quantity.clear().appendText(value);
        case FIX44Tags.Price -> request.price.clear().appendText(value);
        case FIX44Tags.Side -> request.side = value.length() == 1 ? value.charAt(0) : 0;
        default -> {}
      }
    }
    try {
      request.transactMicros = message.getEpochMicros(FIX44Tags.TransactTime);
    } catch (FieldException _) {
      // The row has no TransactTime.
    }
    return describeRequest(request, String.valueOf(error.getMessage()));
  }
}
