package dev.orderpipe.workload.load;

import dev.orderpipe.client.Request;
import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.Flags;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.protocol.record.InstrumentStatus;
import dev.orderpipe.protocol.record.RecordType;
import dev.orderpipe.protocol.record.Side;
import dev.orderpipe.workload.RequestValues;
import dev.orderpipe.workload.check.HistoryChecker;
import dev.orderpipe.workload.generator.Brokerage;
import dev.orderpipe.workload.generator.GeneratedRequest;
import dev.orderpipe.workload.generator.Range;
import dev.orderpipe.workload.model.BrokerModel;
import dev.orderpipe.workload.model.ModelControls;
import dev.orderpipe.workload.model.ModelLimits;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The start of a {@link Brokerage}'s day: first the controls, then the accounts, and then venue
 * confirmation. The limits that depend on time or on other runs are evaluated, but never reached.
 */
public final class BrokerageSetup {
  private static final String OPERATOR = "bench";
  private static final String CAUSE = "brokerage traffic";
  private static final int MAX_DUPLICATES = 1000;
  private static final long EXPOSURE_LIMIT = Long.MAX_VALUE / 2;

  /** Opening, mass cancel and cash. The long and short position of each holding follow. */
  private static final int FIXED_REQUESTS_PER_ACCOUNT = 3;

  private final Request command = new Request();
  private final RequestValues values = new RequestValues();
  private final Brokerage brokerage;
  private final RequestFactory factory;

  /** By account, the index of its first request, and finally the number of requests. */
  private final int[] firstIndexes;

  public BrokerageSetup(Brokerage brokerage, RequestFactory factory) {
    this.brokerage = brokerage;
    this.factory = factory;

    Range accounts = brokerage.getAccounts();
    firstIndexes = new int[accounts.getCount() + 1];
    for (int index = 0; index < accounts.getCount(); index++) {
      firstIndexes[index + 1] =
          Math.addExact(
              firstIndexes[index],
              FIXED_REQUESTS_PER_ACCOUNT
                  + 2 * brokerage.getPortfolioSize(accounts.first() + index));
    }
  }

  /** Passes the operator commands that precede the accounts' requests. It reuses one object. */
  public void forEachControl(Consumer<Request> sink) {
    forEachRunControl(/* isEnabled= */ false, sink);
    for (Brokerage.Instrument instrument : brokerage.getInstruments()) {
      passToPartitions(
          command.setInstrument(
              instrument.symbol(),
              instrument.status(),
              instrument.multiplier(),
              instrument.isShortable(),
              instrument.basePrice(),
              OPERATOR,
              CAUSE),
          sink);
    }
    // Other kinds of traffic can then still run on this cluster.
    for (String symbol : GeneratedRequest.listSymbols()) {
      passToPartitions(
          command.setInstrument(
              symbol,
              InstrumentStatus.ACTIVE,
              /* multiplier= */ 1,
              /* isShortable= */ false,
              /* referencePrice= */ 0,
              OPERATOR,
              CAUSE),
          sink);
    }
    for (String client : Brokerage.CLIENTS) {
      passToPartitions(command.setThrottle(client, Integer.MAX_VALUE, OPERATOR, CAUSE), sink);
    }
    passToPartitions(command.setMaxPriceAge(Duration.ofDays(1), OPERATOR, CAUSE), sink);
    passToPartitions(
        command.setExposureLimit(AccountIds.NO_GROUP, EXPOSURE_LIMIT, OPERATOR, CAUSE), sink);
    IntStream.rangeClosed(brokerage.getAccounts().first(), brokerage.getAccounts().last())
        .mapToLong(number -> AccountIds.getGroup(brokerage.getAccountId(number)))
        .distinct()
        .forEach(
            group -> sink.accept(command.setExposureLimit(group, EXPOSURE_LIMIT, OPERATOR, CAUSE)));
  }

  /** Passes the commands that begin or end venue confirmation and the firm's order limits. */
  public void forEachRunControl(boolean isEnabled, Consumer<Request> sink) {
    passToPartitions(command.setVenueConfirmation(isEnabled, OPERATOR, CAUSE), sink);
    ModelLimits limits = isEnabled ? createLimits(MAX_DUPLICATES) : ModelLimits.NONE;
    passToPartitions(
        command.setOrderLimit(
            /* account= */ 0,
            limits.maxQuantity(),
            limits.maxValue(),
            limits.collarBasisPoints(),
            limits.maxDuplicates(),
            OPERATOR,
            CAUSE),
        sink);
  }

  public int getRequestCount() {
    return firstIndexes[firstIndexes.length - 1];
  }

  /** The requests must be applied in order. */
  public Request createRequest(int index) {
    return factory.createSetupRequest(selectValues(index), index);
  }

  /** Applies the whole setup to the model of each partition, apart from the unreachable limits. */
  void applyTo(HistoryChecker checker) {
    for (int index = 0; index < getRequestCount(); index++) {
      BrokerModel model = checker.getRules(selectValues(index).account);
      model.applyRequest(values, model.getAccount(values.account), Reason.OK);
    }
    for (BrokerModel model : checker.listRules()) {
      ModelControls controls = model.getControls();
      for (Brokerage.Instrument instrument : brokerage.getInstruments()) {
        controls.listInstrument(
            instrument.symbol(),
            instrument.status(),
            instrument.multiplier(),
            Flags.encode(instrument.isShortable()));
        controls.setReferencePrice(
            instrument.symbol(), instrument.basePrice(), /* timeMicros= */ 0);
      }
      controls.setOrderLimits(null, createLimits(/* maxDuplicates= */ 0));
      controls.setVenueConfirmation(true);
    }
  }

  private static ModelLimits createLimits(int maxDuplicates) {
    return new ModelLimits(
        Brokerage.MAX_ORDER_QUANTITY,
        Brokerage.MAX_ORDER_VALUE,
        Brokerage.COLLAR_BASIS_POINTS,
        maxDuplicates);
  }

  private RequestValues selectValues(int index) {
    int position = Arrays.binarySearch(firstIndexes, index);
    int accountIndex = position >= 0 ? position : -position - 2;
    int number = brokerage.getAccounts().first() + accountIndex;
    long account = brokerage.getAccountId(number);
    int step = index - firstIndexes[accountIndex];
    switch (step) {
      case 0 -> values.reset(RecordType.OPEN_ACCOUNT, account).variant = AccountType.CASH.value();
      case 1 -> values.reset(RecordType.MASS_CANCEL, account);
      case 2 ->
          values.reset(RecordType.SET_BALANCE, account).priceOrAmount =
              brokerage.getInitialCash(number);
      default -> {
        int holding = (step - FIXED_REQUESTS_PER_ACCOUNT) / 2;
        values.reset(RecordType.SET_POSITION, account).symbol =
            brokerage.getHolding(number, holding).symbol();
        if (step % 2 == 0) {
          values.side = Side.SELL_SHORT;
        } else {
          values.quantity = brokerage.getInitialPosition(number, holding);
        }
      }
    }
    return values;
  }

  private static void passToPartitions(Request content, Consumer<Request> sink) {
    sink.accept(content.setAllPartitions());
  }
}
