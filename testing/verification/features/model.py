"""The rules of docs/reference/trading.md, for one partition.

Quantities and prices are integers of millionths, and amounts integers of 0.0001. The model omits
the tables' limits, the firm's exposure limit, overflows, and a client's cancelling kill switch.
"""

import collections
import dataclasses
import re
from decimal import Decimal

PRODUCT_PER_AMOUNT = 10**8
WINDOW_SECONDS = 1
VENUE_EVENTS = ("fill", "bust", "venue_cancel", "venue_replace", "venue_reject")


def parse_millionths(value):
    return int(Decimal(str(value)) * 10**6)


def parse_amount(value):
    return int(Decimal(str(value)) * 10**4)


def compute_value(quantity, unit_price):
    return -(-quantity * unit_price // PRODUCT_PER_AMOUNT)


class Rejection(Exception):
    """Its argument is the reason."""


def require(condition, reason):
    if not condition:
        raise Rejection(reason)


@dataclasses.dataclass
class Version:
    """An order's terms. `name` is (ID, date), and `unit_reserve` the reserve per share."""

    name: tuple
    quantity: int
    unit_reserve: int


@dataclasses.dataclass(eq=False)
class Order:
    row: dict
    name: tuple
    version: Version
    claimed_side: str | None
    pending: Version | None = None
    former_names: tuple = ()
    filled: int = 0
    is_cancel_pending: bool = False
    is_recalled: bool = False
    is_open: bool = True

    def list_versions(self):
        return [version for version in (self.version, self.pending) if version]

    def list_names(self):
        return [self.name] + [version.name for version in self.list_versions()]

    def get_open_quantity(self, *versions):
        return max(0, max(item.quantity for item in versions or self.list_versions()) - self.filled)

    def get_reserve(self, *versions):
        return max(
            compute_value(self.get_open_quantity(version), version.unit_reserve)
            for version in versions or self.list_versions()
        )

    def get_status(self):
        if self.is_cancel_pending or self.is_recalled:
            return "pending_cancel"
        return "pending_replace" if self.pending else "partially_filled" if self.filled else "open"

    def matches(self, row):
        symbol, side = self.row["symbol"], self.row["side"]
        is_same_side = (row.get("side", side) == "buy") == (side == "buy")
        return row.get("symbol", symbol) == symbol and is_same_side


@dataclasses.dataclass
class Position:
    long: int = 0
    short: int = 0
    collateral: int = 0

    def cover(self, quantity):
        self.collateral -= self.collateral * quantity // self.short if quantity else 0
        self.short -= quantity

    def sell(self, quantity, unit_price):
        rest = max(0, quantity - self.long)
        self.long -= quantity - rest
        self.short += rest
        self.collateral += 2 * compute_value(rest, unit_price)


class Account:
    def __init__(self):
        self.type, self.status, self.is_opened = "credit", "active", False
        self.balance = self.unsettled = 0
        self.orders = []
        self.positions = collections.defaultdict(Position)

    def get_filled_exposure(self):
        return self.unsettled + sum(position.collateral for position in self.positions.values())

    def get_exposure(self):
        return self.get_filled_exposure() + sum(order.get_reserve() for order in self.orders)

    def get_claim(self, symbol, side):
        return sum(
            order.get_open_quantity()
            for order in self.orders
            if order.claimed_side == side and order.row["symbol"] == symbol
        )

    def get_unclaimed(self, symbol, side):
        return max(0, getattr(self.positions[symbol], side) - self.get_claim(symbol, side))

    def find_order(self, row):
        order_id, order_day = row["order_id"], row.get("order_day", 0)
        is_exact = order_day or row["type"] in VENUE_EVENTS
        has_former_names = row["type"] in ("fill", "bust", "venue_cancel")
        for order in self.orders:
            for name, day in (*order.list_names(), *order.former_names * has_former_names):
                is_not_later = not row["trading_day"] or day <= row["trading_day"]
                if name == order_id and (day == order_day if is_exact else is_not_later):
                    return order
        return None


class Model:
    """`changes` lists the orders whose quantities the last row changed, or that it closed."""

    def __init__(self, numbered_account_count):
        self.numbered_account_count = numbered_account_count
        self.accounts = collections.defaultdict(Account)
        self.settings = collections.defaultdict(dict)
        self.prices = {}
        self.has_instruments = self.has_confirmation = False
        self.max_price_age_seconds = 300
        self.windows = {}
        self.fill_records = collections.defaultdict(lambda: (0, 0))
        self.changes = []

    def apply_command(self, row, current_day):
        self.changes = []
        scope, _, text = row.get("setting", "").rpartition(": ")
        values = dict(re.findall(r"(\w+)=(\S+)", text))
        if "price" in row:
            self.prices[row["symbol"]] = parse_millionths(row["price"]), row["time"]
        match row["type"]:
            case "instrument":
                self.has_instruments = True
                self.settings["instrument", row["symbol"]] |= values
            case "order_limit" | "exposure_limit" | "throttle":
                self.settings[row["type"], scope] |= values
                self.windows.pop((row["type"], scope), None)
            case "venue_confirmation":
                self.has_confirmation = text == "enabled"
            case "max_price_age":
                self.max_price_age_seconds = int(values["milliseconds"]) / 1000
            case "kill_switch":
                self.settings["kill_switch", scope] = {"is_engaged": text.startswith("engaged")}
                if "cancels" in text:
                    account = self.accounts[str(row["account"])]
                    self._recall_orders(account, account.orders)
            case "end_of_day":
                for account in self.accounts.values():
                    orders = [o for o in account.orders if o.row["time_in_force"] != "gtc"]
                    self._recall_orders(account, [o for o in orders if o.name[1] <= current_day])

    def decide_request(self, row):
        """Executes a new request, and returns its outcome and reason."""
        self.changes = []
        name = row["account"]
        account = self.accounts[name]
        try:
            if name.isdigit():
                require(int(name) <= self.numbered_account_count, "unknown_account")
            else:
                require(account.is_opened or row["type"] == "open_account", "unknown_account")
            return "accepted", getattr(self, f"_apply_{row['type']}")(account, row) or "ok"
        except Rejection as rejection:
            return "rejected", rejection.args[0]

    def _apply_open_account(self, account, row):
        is_used = account.is_opened or account.orders or account.get_filled_exposure()
        require(not is_used, "account_exists")
        account.type, account.is_opened = row["account_type"], True

    def _apply_set_account_status(self, account, row):
        account.status = row["account_status"]

    def _apply_deposit(self, account, row):
        require(account.status != "closed", "account_closed")
        account.balance += parse_amount(row["amount"])

    def _apply_withdrawal(self, account, row):
        amount = parse_amount(row["amount"])
        require(amount <= account.balance - account.get_exposure(), "insufficient_funds")
        account.balance -= amount

    def _apply_settlement(self, account, row):
        require(account.type == "credit", "wrong_account_type")
        require(parse_amount(row["amount"]) <= account.unsettled, "excess_settlement")
        account.unsettled -= parse_amount(row["amount"])

    def _apply_set_balance(self, account, row):
        account.balance = parse_amount(row["amount"])

    def _apply_set_position(self, account, row):
        require(account.type == "cash", "wrong_account_type")
        symbol, quantity = row["symbol"], parse_millionths(row["quantity"])
        position = account.positions[symbol]
        if row.get("side") != "sell_short":
            position.long = quantity
            return
        if position.short:
            position.collateral = position.collateral * quantity // position.short
        elif quantity:
            require(symbol in self.prices, "no_reference_price")
            unit_price = self.prices[symbol][0] * self._get_multiplier(symbol)
            position.collateral = 2 * compute_value(quantity, unit_price)
        position.short = quantity

    def _apply_order(self, account, row):
        name, quantity = (row["id"], row["trading_day"]), parse_millionths(row["quantity"])
        claimed_side = None
        if account.type == "cash" and row["side"] == "sell":
            claimed_side = "long"
        elif row["side"] == "buy" and quantity <= account.get_unclaimed(row["symbol"], "short"):
            claimed_side = "short"
        order = Order(row, name, Version(name, 0, 0), claimed_side)
        order.version = self._check_terms(account, order, row)
        account.orders.append(order)
        self.changes.append(order)

    def _apply_replace(self, account, row):
        order = self._get_order(account, row)
        require(order.get_status() in ("open", "partially_filled"), "order_pending")
        order.pending = self._check_terms(account, order, row)
        return "pending" if self.has_confirmation else self._confirm_replace(account, order)

    def _apply_cancel(self, account, row):
        order = self._get_order(account, row)
        if not self.has_confirmation:
            return self._close_order(account, order)
        require(not order.is_cancel_pending, "order_pending")
        order.is_cancel_pending = True
        return "pending"

    def _apply_mass_cancel(self, account, _row):
        self._recall_orders(account, account.orders)
        return "pending" if account.orders else "ok"

    def _apply_venue_cancel(self, account, row):
        self._close_order(account, self._get_order(account, row))

    def _apply_venue_replace(self, account, row):
        order = self._get_order(account, row)
        if order.pending and order.pending.name[0] == row["order_id"]:
            self._confirm_replace(account, order)

    def _apply_venue_reject(self, account, row):
        order = self._get_order(account, row)
        names_pending = order.pending and order.pending.name[0] == row["order_id"]
        subject = row.get("reject_subject", "unspecified")
        if subject == "unspecified":
            is_new = order.get_status() == "open" and order.version.name == order.name
            subject = "replace" if names_pending else "order" if is_new else "cancel"
        if subject == "order":
            self._close_order(account, order)
        elif subject == "cancel":
            order.is_cancel_pending = False
        elif names_pending:
            order.former_names += (order.pending.name,)
            order.pending = None
            if not order.get_open_quantity():
                self._close_order(account, order)

    def _apply_fill(self, account, row):
        order, side, quantity, unit_price, record_key = self._parse_trade(account, row)
        open_quantity = released = 0
        if order:
            open_quantity, released = order.get_open_quantity(), order.get_reserve()
            order.filled += quantity
            released -= order.get_reserve()
            self.changes.append(order)
            if not order.get_open_quantity():
                self._close_order(account, order)
        reason = "late_fill" if not order else "overfill" if quantity > open_quantity else "ok"
        if account.type == "credit":
            account.unsettled += compute_value(quantity, unit_price)
            return reason
        position = account.positions[row["symbol"]]
        before = dataclasses.replace(position)
        proceeds = quantity * unit_price // PRODUCT_PER_AMOUNT
        account.balance += -compute_value(quantity, unit_price) if side == "buy" else proceeds
        if side == "buy":
            covered = min(quantity, account.get_unclaimed(row["symbol"], "short"))
            position.cover(covered)
            position.long += quantity - covered
        elif side == "sell":
            position.sell(quantity, unit_price)
        else:
            excess_value = compute_value(max(0, quantity - open_quantity), unit_price)
            position.short += quantity
            position.collateral += proceeds + released + excess_value
        recorded_quantity, recorded_collateral = self.fill_records[record_key]
        self.fill_records[record_key] = (
            recorded_quantity + abs(position.short - before.short),
            recorded_collateral + abs(position.collateral - before.collateral),
        )
        return reason

    def _apply_bust(self, account, row):
        order, side, quantity, unit_price, record_key = self._parse_trade(account, row)
        if order:
            order.filled = max(0, order.filled - quantity)
            self.changes.append(order)
        if account.type == "credit":
            account.unsettled = max(0, account.unsettled - compute_value(quantity, unit_price))
            return
        position = account.positions[row["symbol"]]
        recorded_quantity, recorded_collateral = self.fill_records[record_key]
        taken = min(quantity, recorded_quantity)
        share = recorded_collateral * taken // recorded_quantity if taken else 0
        self.fill_records[record_key] = recorded_quantity - taken, recorded_collateral - share
        if side == "buy":
            account.balance += compute_value(quantity, unit_price)
            position.short += taken
            position.collateral += share
            position.sell(quantity - taken, unit_price)
            return
        account.balance -= quantity * unit_price // PRODUCT_PER_AMOUNT
        covered = min(position.short, taken if side == "sell" else quantity)
        position.long += quantity - covered
        if covered == taken < position.short and share <= position.collateral:
            position.short -= covered
            position.collateral -= share
        else:
            position.cover(covered)

    def _parse_trade(self, account, row):
        order = account.find_order(row)
        order = order if order and order.matches(row) else None
        side = (order.row if order else row)["side"]
        quantity, price = parse_millionths(row["quantity"]), parse_millionths(row["price"])
        names = row["account"], row["order_id"], row.get("order_day", 0), row["symbol"]
        unit_price = price * self._get_multiplier(row["symbol"])
        return order, side, quantity, unit_price, (*names, side == "buy", quantity, price)

    def _check_terms(self, account, order, row):
        """Runs checks 3 to 17 for an order or replace, and returns its version."""
        symbol, side = order.row["symbol"], order.row["side"]
        client_scope = f"client {row.get('client')}"
        require(account.status != "closed", "account_closed")
        require(account.status == "active" or side == "sell" or order.claimed_side, "closing_only")
        scopes = "firm", f"account {row['account']}", f"gateway {row['gateway']}", client_scope
        is_halted = any(self.settings["kill_switch", scope].get("is_engaged") for scope in scopes)
        require(not is_halted, "kill_switch")
        listing = self.settings["instrument", symbol]
        require(listing or not self.has_instruments, "unknown_symbol")
        require(listing.get("status", "active") == "active", f"{listing.get('status')}_symbol")
        if side == "sell_short":
            is_shortable = listing["shortable"] == "true" if listing else account.type == "credit"
            require(is_shortable, "not_shortable")
            require(account.type == "credit" or symbol in self.prices, "no_reference_price")
        unit_price = self._check_price(row, symbol, side) * self._get_multiplier(symbol)
        quantity = parse_millionths(row["quantity"])
        max_quantity = self._get_order_limit(row, "max_quantity")
        require(not max_quantity or quantity <= parse_millionths(max_quantity), "quantity_limit")
        max_value = parse_amount(self._get_order_limit(row, "max_value"))
        require(not max_value or compute_value(quantity, unit_price) <= max_value, "value_limit")
        terms = row["account"], symbol, side, quantity, parse_millionths(row.get("price", 0))
        max_duplicates = self._get_order_limit(row, "max_duplicates")
        max_rate = int(self.settings["throttle", client_scope].get("orders_per_second", 0))
        windows = self._count_in_window(terms, max_duplicates, row, "duplicate_order")
        windows |= self._count_in_window(("throttle", client_scope), max_rate, row, "throttled")

        if order.claimed_side == "long":
            unit_price = 0
        elif order.claimed_side and (position := account.positions[symbol]).short:
            credit = position.collateral * PRODUCT_PER_AMOUNT // position.short
            unit_price = max(0, unit_price - credit)
        version = Version((row["id"], row["trading_day"]), quantity, unit_price)
        if order.claimed_side:
            added_claim = order.get_open_quantity(version) - order.get_open_quantity()
            unclaimed = account.get_unclaimed(symbol, order.claimed_side)
            require(added_claim <= unclaimed, "insufficient_position")
        if (added_exposure := order.get_reserve(version) - order.get_reserve()) > 0:
            self._check_exposure(account, row["account"], added_exposure)
        self.windows |= windows
        return version

    def _check_price(self, row, symbol, side):
        """Returns the price at which the order or replace is valued."""
        reference, price_time = self.prices.get(symbol, (0, 0))
        collar = int(self._get_order_limit(row, "collar_percent") * 100)
        if "price" not in row:
            is_fresh = row["time"] - price_time <= self.max_price_age_seconds
            require(reference and is_fresh, "no_reference_price")
            require(collar, "collar_required")
            return -(-reference * (10_000 + collar) // 10_000)
        limit = parse_millionths(row["price"])
        is_inside = abs(limit - reference) * 10_000 <= reference * collar
        require(is_inside or not collar or not reference, "price_collar")
        return limit if side == "buy" else max(limit, reference)

    def _check_exposure(self, account, name, added_exposure):
        require(added_exposure <= account.balance - account.get_exposure(), "insufficient_funds")
        group = name.partition(":")[0]
        limit = self.settings["exposure_limit", f"group {group}"].get("max_exposure", "none")
        if limit != "none":
            members = [item for key, item in self.accounts.items() if key.startswith(f"{group}:")]
            exposure = sum(member.get_exposure() for member in members)
            require(exposure + added_exposure <= parse_amount(limit), "group_limit")

    def _count_in_window(self, key, limit, row, reason):
        """Returns the update of `windows` that applies if the request is accepted."""
        if not limit:
            return {}
        start_time, count = self.windows.get(key, (0, 0))
        if not 0 <= row["time"] - start_time < WINDOW_SECONDS:
            start_time, count = row["time"], 0
        require(count < limit, reason)
        return {key: (start_time, count + 1)}

    def _get_order_limit(self, row, name):
        scopes = f"account {row['account']}", "firm"
        limits = (Decimal(self.settings["order_limit", scope].get(name, 0)) for scope in scopes)
        return next(filter(None, limits), 0)

    def _get_multiplier(self, symbol):
        return int(self.settings["instrument", symbol].get("multiplier", 1))

    def _get_order(self, account, row):
        order = account.find_order(row)
        require(order, "unknown_order")
        require(order.matches(row), "order_mismatch")
        return order

    def _confirm_replace(self, account, order):
        order.former_names += (order.version.name,)
        order.version, order.pending = order.pending, None
        self.changes.append(order)
        if not order.get_open_quantity():
            self._close_order(account, order)

    def _recall_orders(self, account, orders):
        for order in list(orders):
            order.is_recalled = True
            if not self.has_confirmation:
                self._close_order(account, order)

    def _close_order(self, account, order):
        order.is_open = False
        account.orders.remove(order)
        if order not in self.changes:
            self.changes.append(order)
