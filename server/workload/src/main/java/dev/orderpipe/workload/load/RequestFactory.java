package dev.orderpipe.workload.load;

import dev.orderpipe.client.AsciiText;
import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.RequestDays;
import dev.orderpipe.workload.generator.RequestId;
import dev.orderpipe.workload.generator.Workload;

/** Expresses a workload in the gateway API. Every method returns the same, reused request. */
final class RequestFactory {
  private final Request request = new Request();
  private final Workload workload;
  private final RequestDays days;
  private final RequestId ids;
  private final RequestId orderIds;
  private final String fundingId;
  private final String markerId;

  RequestFactory(Workload workload, RequestDays days) {
    this.workload = workload;
    this.days = days;
    ids = new RequestId(workload);
    orderIds = new RequestId(workload);
    fundingId = "funding-" + workload.getSeed();
    markerId = "seed-" + workload.getSeed();
  }

  Request createRequest(GeneratedRequest source) {
    long account = source.getAccount();
    AsciiText id = ids.moveTo(source.getKey());
    Request content =
        switch (source.getType()) {
          case ORDER -> {
            Side side = source.isBuy() ? Side.BUY : Side.SELL;
            yield request.setOrder(
                account, id, source.getSymbol(), side, source.getQuantity(), source.getPrice());
          }
          case CANCEL ->
              request.setCancel(
                  account,
                  id,
                  orderIds.moveTo(source.getOrderKey()),
                  source.getCancelSymbol(),
                  null);
          case FILL ->
              request.setFill(
                  account,
                  id,
                  orderIds.moveTo(source.getOrderKey()),
                  source.getFillQuantity(),
                  source.getFillPrice(),
                  days.getOrderDay(source));
          case DEPOSIT -> request.setDeposit(account, id, source.getAmount());
          case WITHDRAWAL -> request.setWithdrawal(account, id, source.getAmount());
          case SETTLEMENT -> request.setSettlement(account, id, source.getAmount());
          case MASS_CANCEL -> request.setMassCancel(account, id);
        };
    content.setTradingDay(days.getTradingDay(source));
    String client = source.getClient();
    return client == null ? content : content.setClient(client);
  }

  Request createDecisionQuery(GeneratedRequest source) {
    return request
        .setDecisionQuery(source.getAccount(), ids.moveTo(source.getKey()))
        .setTradingDay(days.getTradingDay(source));
  }

  Request createFunding(int account) {
    return request
        .setDeposit(account, fundingId, workload.getFunding(account))
        .setTradingDay(days.getFirstDay());
  }

  /** Returns a request without effect, whose ID is kept as long as any other ID of the run. */
  Request createSeedMarker() {
    return request
        .setCancel(workload.getAccounts().first(), markerId, markerId)
        .setTradingDay(
            workload.getTraffic().undatedPercent() > 0 ? Request.UNDATED : days.getFirstDay());
  }

  Request createSeedMarkerQuery() {
    return request.setDecisionQuery(workload.getAccounts().first(), markerId);
  }

  Request createAccountQuery(int account) {
    return request.setAccountQuery(account);
  }
}
