package dev.orderpipe.gateway.fix.order;

import com.paritytrading.philadelphia.fix44.FIX44Enumerations.PosReqResultValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.PosReqStatusValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.PosReqTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Enumerations.SettlPriceTypeValues;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import dev.orderpipe.client.Page;
import dev.orderpipe.client.Position;
import dev.orderpipe.client.Request;
import dev.orderpipe.client.Result;
import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.dispatch.Pipeline;
import dev.orderpipe.gateway.fix.codec.FieldValue;
import dev.orderpipe.gateway.fix.codec.FixVersion;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import dev.orderpipe.gateway.fix.codec.MessageWriter;
import dev.orderpipe.gateway.fix.session.PendingRequest;
import dev.orderpipe.gateway.fix.session.SessionOutput;
import dev.orderpipe.gateway.input.FieldParser;
import dev.orderpipe.protocol.Reason;
import java.math.BigDecimal;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;

/** Answers a RequestForPositions with an acknowledgement, and a PositionReport for each symbol. */
final class PositionQuery {
  private static final String MESSAGE_TYPE = "AN";
  private static final String ACKNOWLEDGEMENT_TYPE = "AO";
  private static final String REPORT_TYPE = "AP";

  /** So many reports take under half of a session store of the default size. */
  private static final int MAX_SYMBOL_COUNT = 20_000;

  /** The long and the short position in one symbol. */
  private static final class Holding {
    BigDecimal longQuantity = BigDecimal.ZERO;
    BigDecimal shortQuantity = BigDecimal.ZERO;
  }

  private final Map<String, Holding> holdingsBySymbol = new TreeMap<>();
  private final Request query = new Request();
  private final PendingRequest pending;
  private final Pipeline pipeline;
  private final SessionOutput output;
  private final String requestId;
  private final String accountText;
  private final long accountType;
  private final String businessDate;

  /** Is empty for all symbols. */
  private final String symbol;

  private final long account;
  private final boolean isSupported;

  /**
   * Reads {@code message}.
   *
   * @throws IllegalArgumentException if its account is malformed
   * @throws PermissionException if {@code client} may not use that
   */
  PositionQuery(
      InboundMessage message,
      Client client,
      PendingRequest pending,
      Pipeline pipeline,
      SessionOutput output) {
    this.pending = pending;
    this.pipeline = pipeline;
    this.output = output;
    requestId = message.getValue(FIX44Tags.PosReqID).toString();
    accountText = message.getValue(FIX44Tags.Account).toString();
    accountType = message.getUnsignedLong(FIX44Tags.AccountType);
    businessDate = message.getValue(FIX44Tags.ClearingBusinessDate).toString();
    symbol = Objects.toString(message.findValue(FIX44Tags.Symbol), "");
    FieldValue subscription = message.findValue(FIX44Tags.SubscriptionRequestType);
    isSupported =
        message.getUnsignedLong(FIX44Tags.PosReqType) == PosReqTypeValues.Positions
            && (subscription == null || subscription.contentEquals("0"));
    account =
        client.permissions().checkAccount(FieldParser.parseAccount("Account(1)", accountText));
  }

  static boolean isRequestedBy(InboundMessage message) {
    return message.getVersion() == FixVersion.FIX_4_4
        && message.getTypeText().contentEquals(MESSAGE_TYPE);
  }

  void start() {
    if (!isSupported) {
      reject(
          PosReqResultValues.RequestForPositionNotSupported,
          "only PosReqType(724) 0 without a subscription is supported");
    } else if (pending.tryAdmit(pipeline.getPartition(account))) {
      submitQuery(0);
    } else {
      reject(PosReqResultValues.Other, "refused: " + Reason.OVERLOADED);
    }
  }

  private void submitQuery(long cursor) {
    Reason refusal = pipeline.submitRequest(query.setPositionsQuery(account, cursor), this::onPage);
    if (refusal != null) {
      reject(PosReqResultValues.Other, "refused: " + refusal);
    }
  }

  /** A position can be in several pages, of which the last is the newest. */
  private void onPage(Result result) {
    Page<Position> page = result.getPositions();
    if (page == null) {
      reject(
          result.getOutcome().isDecision()
              ? PosReqResultValues.InvalidOrUnsupportedRequest
              : PosReqResultValues.Other,
          result.getOutcome() + ": " + result.getReason());
      return;
    }
    for (Position position : page.entries()) {
      if (symbol.isEmpty() || symbol.equals(position.symbol())) {
        Holding holding = holdingsBySymbol.computeIfAbsent(position.symbol(), _ -> new Holding());
        holding.longQuantity = position.isShort() ? holding.longQuantity : position.quantity();
        holding.shortQuantity = position.isShort() ? position.quantity() : holding.shortQuantity;
      }
    }
    if (holdingsBySymbol.size() > MAX_SYMBOL_COUNT) {
      reject(
          PosReqResultValues.Other,
          "the account has over " + MAX_SYMBOL_COUNT + " symbols; name one");
    } else if (page.nextCursor() != 0) {
      submitQuery(page.nextCursor());
    } else {
      sendReports();
    }
  }

  private void sendReports() {
    int result =
        holdingsBySymbol.isEmpty()
            ? PosReqResultValues.NoPositionsFoundThatMatchCriteria
            : PosReqResultValues.ValidRequest;
    beginMessage(ACKNOWLEDGEMENT_TYPE, result)
        .addNumber(FIX44Tags.PosReqStatus, PosReqStatusValues.Completed);
    output.sendMessage();
    holdingsBySymbol.forEach(this::sendReport);
    pending.finish();
  }

  /** FIX requires the settlement prices and an amount, which the cluster does not have. */
  private void sendReport(String positionSymbol, Holding holding) {
    MessageWriter report = beginMessage(REPORT_TYPE, PosReqResultValues.ValidRequest);
    report.addNumber(FIX44Tags.PosReqType, PosReqTypeValues.Positions);
    report
        .addText(FIX44Tags.ClearingBusinessDate, businessDate)
        .addText(FIX44Tags.Symbol, positionSymbol);
    report.addNumber(FIX44Tags.SettlPrice, 0).addNumber(FIX44Tags.PriorSettlPrice, 0);
    report.addNumber(FIX44Tags.SettlPriceType, SettlPriceTypeValues.Theoretical);
    report.addNumber(FIX44Tags.NoPositions, 1).addText(FIX44Tags.PosType, "TOT");
    report
        .addDecimal(FIX44Tags.LongQty, holding.longQuantity)
        .addDecimal(FIX44Tags.ShortQty, holding.shortQuantity);
    report
        .addNumber(FIX44Tags.NoPosAmt, 1)
        .addText(FIX44Tags.PosAmtType, "CASH")
        .addNumber(FIX44Tags.PosAmt, 0);
    output.sendMessage();
  }

  private void reject(int result, String cause) {
    holdingsBySymbol.clear();
    beginMessage(ACKNOWLEDGEMENT_TYPE, result)
        .addNumber(FIX44Tags.PosReqStatus, PosReqStatusValues.Rejected)
        .addText(FIX44Tags.Text, cause);
    output.sendMessage();
    pending.finish();
  }

  private MessageWriter beginMessage(String type, int result) {
    return output
        .beginReport(type, pending.getRoute())
        .addText(FIX44Tags.PosMaintRptID, UUID.randomUUID().toString())
        .addText(FIX44Tags.PosReqID, requestId)
        .addNumber(FIX44Tags.TotalNumPosReports, holdingsBySymbol.size())
        .addNumber(FIX44Tags.PosReqResult, result)
        .addText(FIX44Tags.Account, accountText)
        .addNumber(FIX44Tags.AccountType, accountType);
  }
}
