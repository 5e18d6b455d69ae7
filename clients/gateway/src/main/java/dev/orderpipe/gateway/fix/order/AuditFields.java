package dev.orderpipe.gateway.fix.order;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.OrderCapacityValues;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.client.Request;
import dev.orderpipe.gateway.fix.codec.FieldValue;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import dev.orderpipe.protocol.Limits;
import dev.orderpipe.protocol.record.OrderCapacity;
import org.jspecify.annotations.Nullable;

/**
 * The trader and the capacity of a message. They are only for the audit, so no value is an error.
 */
final class AuditFields {
  /** The capacity in FIX 4.2. */
  static final int RULE_80A = 47;

  private static final String ORDER_ORIGINATION_TRADER = "11";
  private static final String EXECUTING_TRADER = "12";

  private final FieldValue trader = new FieldValue();
  private OrderCapacity capacity = OrderCapacity.UNSPECIFIED;

  /** The trader is the first party in a trader's role, or else SenderSubID(50). */
  void readFields(InboundMessage message) {
    FieldValue sender = null;
    FieldValue party = null;
    FieldValue tradingParty = null;
    capacity = OrderCapacity.UNSPECIFIED;
    for (int index = 0; index < message.getFieldCount(); index++) {
      switch (message.getTag(index)) {
        case FIX44Tags.SenderSubID -> sender = message.getValueAt(index);
        case FIX44Tags.PartyID -> party = message.getValueAt(index);
        case FIX44Tags.PartyRole ->
            tradingParty =
                tradingParty == null && isTraderRole(message.getValueAt(index))
                    ? party
                    : tradingParty;
        case FIX44Tags.OrderCapacity, RULE_80A ->
            capacity = findCapacity(message.getValueAt(index));
        default -> {}
      }
    }
    copyTrader(tradingParty == null ? sender : tradingParty);
  }

  FieldValue getTrader() {
    return trader;
  }

  OrderCapacity getCapacity() {
    return capacity;
  }

  void addToRequest(Request request) {
    if (!trader.isEmpty()) {
      request.setTrader(trader);
    }
    if (capacity != OrderCapacity.UNSPECIFIED) {
      request.setCapacity(capacity);
    }
  }

  private void copyTrader(@Nullable FieldValue name) {
    trader.clear();
    for (int index = 0;
        name != null && index < Math.min(name.length(), Limits.MAX_TRADER_LENGTH);
        index++) {
      char character = name.charAt(index);
      trader.appendCharacter(character < ' ' || character > '~' ? '?' : character);
    }
  }

  private static boolean isTraderRole(FieldValue role) {
    return role.contentEquals(ORDER_ORIGINATION_TRADER) || role.contentEquals(EXECUTING_TRADER);
  }

  private static OrderCapacity findCapacity(FieldValue code) {
    return switch (code.length() == 1 ? code.charAt(0) : 0) {
      case OrderCapacityValues.Agency -> OrderCapacity.AGENCY;
      case OrderCapacityValues.Principal -> OrderCapacity.PRINCIPAL;
      case OrderCapacityValues.RisklessPrincipal -> OrderCapacity.RISKLESS_PRINCIPAL;
      case OrderCapacityValues.Proprietary -> OrderCapacity.PROPRIETARY;
      case OrderCapacityValues.Individual -> OrderCapacity.INDIVIDUAL;
      case OrderCapacityValues.AgentForOtherMember -> OrderCapacity.AGENT_FOR_MEMBER;
      default -> OrderCapacity.UNSPECIFIED;
    };
  }
}
