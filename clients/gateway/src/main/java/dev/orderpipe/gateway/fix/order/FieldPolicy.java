package dev.orderpipe.gateway.fix.order;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.gateway.fix.codec.FieldValue;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import dev.orderpipe.gateway.fix.codec.TagNames;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;

/**
 * The allow-list of fields. A field is either read, or informational, or has its neutral value. Any
 * other could change the meaning of a request, which is therefore rejected.
 */
public final class FieldPolicy {
  private static final List<Integer> SESSION_TAGS =
      List.of(
          FIX44Tags.MsgType,
          FIX44Tags.SenderCompID,
          FIX44Tags.TargetCompID,
          FIX44Tags.MsgSeqNum,
          FIX44Tags.SendingTime,
          FIX44Tags.PossDupFlag,
          FIX44Tags.PossResend,
          FIX44Tags.OrigSendingTime);

  /** docs/integrating/fix-orders.md lists these. {@link AuditFields} reads some of them. */
  private static final List<Integer> INFORMATIONAL_TAGS =
      List.of(
          FIX44Tags.SenderSubID,
          FIX44Tags.SenderLocationID,
          FIX44Tags.TargetSubID,
          FIX44Tags.TargetLocationID,
          FIX44Tags.OnBehalfOfCompID,
          FIX44Tags.OnBehalfOfSubID,
          FIX44Tags.OnBehalfOfLocationID,
          FIX44Tags.MessageEncoding,
          FIX44Tags.LastMsgSeqNumProcessed,
          FIX44Tags.NoHops,
          FIX44Tags.HopCompID,
          FIX44Tags.HopSendingTime,
          FIX44Tags.HopRefID,
          FIX44Tags.Text,
          FIX44Tags.EncodedTextLen,
          FIX44Tags.EncodedText,
          FIX44Tags.HandlInst,
          FIX44Tags.SecondaryClOrdID,
          FIX44Tags.ClOrdLinkID,
          FIX44Tags.ComplianceID,
          FIX44Tags.SolicitedFlag,
          FIX44Tags.OrderCapacity,
          AuditFields.RULE_80A,
          FIX44Tags.OrderRestrictions,
          FIX44Tags.CustOrderCapacity,
          FIX44Tags.AccountType,
          FIX44Tags.TradeOriginationDate,
          FIX44Tags.OrigOrdModTime,
          FIX44Tags.Issuer,
          FIX44Tags.SecurityDesc,
          FIX44Tags.NoPartyIDs,
          FIX44Tags.PartyID,
          FIX44Tags.PartyIDSource,
          FIX44Tags.PartyRole,
          FIX44Tags.NoPartySubIDs,
          FIX44Tags.PartySubID,
          FIX44Tags.PartySubIDType);

  /** Each says what the pipeline assumes anyway. */
  private static final Map<Integer, String> NEUTRAL_VALUES =
      Map.ofEntries(
          Map.entry(FIX44Tags.SecurityType, "CS"), // Common stock
          Map.entry(FIX44Tags.Product, "5"), // Equity
          Map.entry(FIX44Tags.ContractMultiplier, "1"),
          Map.entry(FIX44Tags.Factor, "1"),
          Map.entry(FIX44Tags.PriceType, "2"), // Per unit
          Map.entry(FIX44Tags.QtyType, "0"), // Units
          Map.entry(FIX44Tags.SettlType, "0"), // Regular
          Map.entry(FIX44Tags.BookingType, "0"), // Regular
          Map.entry(FIX44Tags.LocateReqd, "N"),
          Map.entry(FIX44Tags.ForexReq, "N"));

  private final IntHashSet uncheckedTags = new IntHashSet();
  private final Int2ObjectHashMap<String> neutralValues = new Int2ObjectHashMap<>();

  /**
   * Creates the policy of a cluster whose prices are in {@code currency}.
   *
   * @param ignoredTags further fields that the operator declares informational
   * @throws IllegalArgumentException if one of them has a neutral value, and so is known to matter
   */
  public FieldPolicy(String currency, Set<Integer> ignoredTags) {
    neutralValues.putAll(NEUTRAL_VALUES);
    neutralValues.put(FIX44Tags.Currency, currency);
    neutralValues.put(FIX44Tags.SettlCurrency, currency);
    for (int tag : ignoredTags) {
      if (tag < 1) {
        throw new IllegalArgumentException("a tag must be positive, but is " + tag);
      }
      if (neutralValues.containsKey(tag)
          || tag == FIX44Tags.OrdType
          || tag == FIX44Tags.TimeInForce) {
        throw new IllegalArgumentException(
            TagNames.getName(tag) + " changes an order's meaning, so it cannot be ignored");
      }
    }
    uncheckedTags.addAll(SESSION_TAGS);
    uncheckedTags.addAll(INFORMATIONAL_TAGS);
    uncheckedTags.addAll(ignoredTags);
  }

  /** Throws {@link UnsupportedFieldException} for the first field outside the allow-list. */
  void checkFields(RequestType type, InboundMessage message) {
    for (int index = 0; index < message.getFieldCount(); index++) {
      int tag = message.getTag(index);
      if (belongsToType(tag, type) || uncheckedTags.contains(tag)) {
        continue;
      }
      if (type != RequestType.MASS_CANCEL && OptionFields.tryCheckField(tag, message)) {
        continue;
      }
      String neutralValue = neutralValues.get(tag);
      if (neutralValue == null) {
        throw new UnsupportedFieldException(tag);
      }
      if (!isEquivalent(message.getValue(tag), neutralValue)) {
        throw new UnsupportedFieldException(tag, message.getValue(tag), neutralValue);
      }
    }
  }

  private static boolean belongsToType(int tag, RequestType type) {
    return switch (tag) {
      case FIX44Tags.Account, FIX44Tags.ClOrdID, FIX44Tags.TransactTime -> true;
      case FIX44Tags.Symbol, FIX44Tags.Side, FIX44Tags.OrdType, FIX44Tags.TimeInForce ->
          type != RequestType.MASS_CANCEL;
      case FIX44Tags.Price -> type.setsTerms();
      case FIX44Tags.OrderQty -> type.setsTerms() || type == RequestType.CANCEL;
      case FIX44Tags.OrigClOrdID -> type.changesOrder();
      case FIX44Tags.OrderID -> type.namesOrder();
      case FIX44Tags.OrdStatusReqID -> type == RequestType.STATUS_QUERY;
      case FIX44Tags.MassCancelRequestType -> type == RequestType.MASS_CANCEL;
      default -> false;
    };
  }

  /** Permits a fraction of zeros, as in 1.00. */
  private static boolean isEquivalent(FieldValue value, String expected) {
    boolean isEqual = value.length() >= expected.length();
    for (int index = 0; isEqual && index < value.length(); index++) {
      char padding = index == expected.length() ? '.' : '0';
      isEqual =
          value.charAt(index) == (index < expected.length() ? expected.charAt(index) : padding);
    }
    return isEqual;
  }
}
