package dev.orderpipe.gateway.fix.order;

import dev.orderpipe.client.Request;
import dev.orderpipe.gateway.auth.Client;
import dev.orderpipe.gateway.auth.PermissionException;
import dev.orderpipe.gateway.dispatch.Pipeline;
import dev.orderpipe.gateway.fix.codec.FieldException;
import dev.orderpipe.gateway.fix.codec.InboundMessage;
import dev.orderpipe.gateway.fix.session.Application;
import dev.orderpipe.gateway.fix.session.PendingRequest;
import dev.orderpipe.gateway.fix.session.SessionOutput;
import dev.orderpipe.protocol.Reason;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Submits the requests of all sessions in their order of arrival, and sends one report for each.
 */
public final class OrderApplication implements Application {
  private static final int MAX_IDLE_EXCHANGES = 8192;

  private final Deque<Exchange> idleExchanges = new ArrayDeque<>();

  /** The content of the message that is being handled. Submitting copies it. */
  private final Request content = new Request();

  private final Request query = new Request();
  private final Pipeline pipeline;
  private final FieldPolicy policy;
  private final ReportWriter reports;

  public OrderApplication(Pipeline pipeline, FieldPolicy policy) {
    this.pipeline = pipeline;
    this.policy = policy;
    reports = new ReportWriter();
  }

  @Override
  public void onMessage(
      InboundMessage message, Client client, PendingRequest pending, SessionOutput output) {
    RequestType type = RequestType.findType(message.getType());
    if (type == null) {
      reports.sendUnsupportedType(message, pending, output);
      pending.finish();
      return;
    }
    Exchange exchange =
        idleExchanges.isEmpty()
            ? new Exchange(pipeline, query, this::finishExchange)
            : idleExchanges.pop();
    exchange.reset(pending, output);
    exchange.request.copyFields(type, message);
    parseContent(message, client, exchange.request, exchange.answer);
    int partition = pipeline.getPartition(exchange.request.account);
    if (pending.tryAdmit(partition)) {
      exchange.start(content, pipeline.getCalendar(partition));
    } else {
      exchange.finishUndecided(
          pipeline.isAvailable(partition) ? Reason.OVERLOADED : Reason.UNAVAILABLE);
    }
  }

  @Override
  public void onRejectedMessage(InboundMessage message, Client client, FieldException error) {
    RequestType type = RequestType.findType(message.getType());
    if (type != null && type.setsTerms()) {
      pipeline.recordRejection(Rejections.describeMessage(type, message, client, error));
    }
  }

  private void parseContent(
      InboundMessage message, Client client, FixRequest request, FixAnswer answer) {
    try {
      request.parseContent(message, client, policy, content);
    } catch (IllegalArgumentException e) {
      answer.error = e;
      // A rejection has an OrdStatus, which cannot be queried without the account.
      if (request.account == 0 && (request.type.changesOrder() || request.isMarkedAsResend)) {
        answer.setInconclusive();
      }
    } catch (PermissionException e) {
      answer.error = e;
      // The permissions may have changed since an earlier attempt, whose decision is now secret.
      if (request.type != RequestType.STATUS_QUERY) {
        answer.setInconclusive();
      }
    }
  }

  private void finishExchange(Exchange exchange) {
    PendingRequest pending = exchange.getPending();
    reports.sendReport(exchange.request, exchange.answer, pending, exchange.getOutput());
    if (exchange.request.type.setsTerms() && !exchange.answer.mayBeLogged) {
      FixAnswer answer = exchange.answer;
      String cause =
          answer.error == null ? String.valueOf(answer.pendingText) : answer.getRejectionText();
      pipeline.recordRejection(Rejections.describeRequest(exchange.request, cause));
    }
    exchange.clearSession();
    if (idleExchanges.size() < MAX_IDLE_EXCHANGES && exchange.request.hasOrdinaryLength()) {
      idleExchanges.push(exchange);
    }
    pending.finish();
  }
}
