package dev.orderpipe.stages.risk;

import dev.orderpipe.protocol.AccountIds;
import dev.orderpipe.protocol.OrderValues;
import dev.orderpipe.protocol.Quantities;
import dev.orderpipe.protocol.Reason;
import dev.orderpipe.protocol.record.AccountStatus;
import dev.orderpipe.protocol.record.AccountType;
import dev.orderpipe.protocol.record.Side;

/** Decides the transfers, loads and changes of the account that is selected in {@link Accounts}. */
final class Ledger {
  private final RiskSettings settings;
  private final Accounts accounts;
  private final Instruments instruments;
  private final Positions position;

  Ledger(RiskState state) {
    settings = state.settings;
    accounts = state.accounts;
    instruments = state.instruments;
    position = state.createPositionCursor();
  }

  /** Decides the only request type whose account need not exist. */
  Reason decideOpenAccount(PlannedRequest request, boolean exists) {
    long account = request.getAccount();
    if (!exists && !(AccountIds.isNamed(account) && settings.isInPartition(account))) {
      return Reason.UNKNOWN_ACCOUNT;
    }
    if (accounts.isOpened() || accounts.getOpenOrderCount() > 0 || accounts.getExposure() > 0) {
      return Reason.ACCOUNT_EXISTS;
    }
    if (!accounts.ensureRow(account)) {
      return Reason.TOO_MANY_ACCOUNTS;
    }
    accounts.openAccount(AccountType.get(request.getVariant()));
    return Reason.OK;
  }

  Reason decideStatus(long account, AccountStatus status) {
    if (!accounts.ensureRow(account)) {
      return Reason.TOO_MANY_ACCOUNTS;
    }
    accounts.setStatus(status);
    return Reason.OK;
  }

  Reason decideDeposit(long account, long amount) {
    if (!accounts.isActive() && accounts.getStatus() == AccountStatus.CLOSED) {
      return Reason.ACCOUNT_CLOSED;
    }
    return accounts.canAddToBalance(amount)
        ? decideBalance(account, accounts.getBalance() + amount)
        : Reason.OVERFLOW;
  }

  Reason decideWithdrawal(long account, long amount) {
    return accounts.isAvailable(amount)
        ? decideBalance(account, accounts.getBalance() - amount)
        : Reason.INSUFFICIENT_FUNDS;
  }

  Reason decideBalance(long account, long balance) {
    if (!accounts.ensureRow(account)) {
      return Reason.TOO_MANY_ACCOUNTS;
    }
    accounts.setBalance(balance);
    return Reason.OK;
  }

  Reason decideSettlement(long amount) {
    if (accounts.isCash()) {
      return Reason.WRONG_ACCOUNT_TYPE;
    }
    if (amount > accounts.getFilledExposure()) {
      return Reason.EXCESS_SETTLEMENT;
    }
    accounts.addToFilledExposure(-amount);
    return Reason.OK;
  }

  Reason decidePosition(PlannedRequest load) {
    if (!accounts.isCash()) {
      return Reason.WRONG_ACCOUNT_TYPE;
    }
    boolean isShort = load.getSideCode() == Side.SELL_SHORT.value();
    instruments.selectSymbol(load);
    position.selectPosition(isShort, load.positionRow);
    long millionths = Quantities.toMillionths(load.getQuantity());
    if (millionths == position.getQuantity()) {
      return Reason.OK;
    }
    if (isShort && position.getQuantity() == 0 && instruments.getPrice() == 0) {
      return Reason.NO_REFERENCE_PRICE;
    }
    long collateral = isShort && millionths > 0 ? computeCollateral(load, millionths) : 0;
    if ((millionths | collateral) < 0
        || !accounts.canAddToExposure(collateral - position.getCollateral())) {
      return Reason.OVERFLOW;
    }
    if (!position.hasRoom(/* mayUseReserve= */ false)) {
      return Reason.TOO_MANY_POSITIONS;
    }
    position.ensureRow(isShort);
    position.addToPosition(
        millionths - position.getQuantity(), collateral - position.getCollateral());
    return Reason.OK;
  }

  /** The result is negative for an overflow. */
  private long computeCollateral(PlannedRequest load, long millionths) {
    return position.getQuantity() != 0
        ? position.computeCollateralShare(millionths)
        : 2
            * OrderValues.multiplyUp(
                load.getQuantity(), instruments.getPrice(), instruments.getMultiplier());
  }
}
