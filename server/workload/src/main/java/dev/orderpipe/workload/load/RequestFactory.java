package dev.orderpipe.workload.load;

import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.workload.RequestValues;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.RequestDays;
import dev.orderpipe.workload.generator.RequestId;
import dev.orderpipe.workload.generator.Workload;
import java.util.Objects;

/** Expresses a workload in the gateway API. Every method returns the same, reused request. */
public final class RequestFactory {
  private final Request request = new Request();
  private final RequestValues values = new RequestValues();
  private final Workload workload;
  private final RequestDays days;
  private final RequestId ids;
  private final RequestId orderIds;
  private final String fundingId;
  private final String markerId;

  public RequestFactory(Workload workload, RequestDays days) {
    this.workload = workload;
    this.days = days;
    ids = new RequestId(workload);
    orderIds = new RequestId(workload);
    fundingId = "funding-" + workload.getSeed();
    markerId = "seed-" + workload.getSeed();
  }

  /** A reference price still needs its partition. */
  public Request createRequest(GeneratedRequest source) {
    source.copyValuesTo(values, days);
    return values.type == RecordType.REFERENCE_PRICE
        ? request.setReferencePrice(Objects.requireNonNull(values.symbol), values.priceOrAmount)
        : values.copyTo(
            request,
            ids.moveTo(values.key),
            values.type.hasOrderId() ? orderIds.moveTo(values.orderKey) : null);
  }

  /** {@code id} must be unique within the setup of the account. */
  public Request createSetupRequest(RequestValues content, long id) {
    content.day = days.getFirstDay();
    return content.copyTo(request, fundingId + "-" + id, null);
  }

  Request createDecisionQuery(GeneratedRequest source) {
    return request
        .setDecisionQuery(source.getAccount(), ids.moveTo(source.getKey()))
        .setTradingDay(days.getTradingDay(source));
  }

  public Request createFunding(int account) {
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
    return request.setAccountQuery(workload.getAccountId(account));
  }
}
