"""The business rules of docs/reference/trading.md for one credit account."""

from generate import MAX_INT64
from request_fields import Request


def matches_date(cancel: Request, order: Request) -> bool:
    if cancel.order_day:
        return cancel.order_day == order.trading_day
    return not 0 < cancel.trading_day < order.trading_day


class AccountModel:
    def __init__(self, exists: bool) -> None:
        self.exists = exists
        self.balance = 0
        self.exposure = 0
        self.filled_exposure = 0
        # By order ID. The quantity is the part that is not filled.
        self.open_orders: dict[str, Request] = {}

    def expire_orders(self, current_day: float) -> None:
        for order in list(self.open_orders.values()):
            if order.trading_day <= current_day:
                self._release_quantity(order, order.quantity)

    def apply_request(self, request: Request, control_reason: str = "ok") -> str:
        """Applies a request with an unused key, and returns the expected reason.

        `control_reason` is the result of the kill switches and limits, if `request` is an order.
        """
        if not self.exists:
            return "unknown_account"
        match request.type:
            case "order":
                return self._apply_order(request, control_reason)
            case "cancel":
                return self._apply_cancel(request)
            case "mass_cancel":
                return self._cancel_all_orders()
            case "fill":
                return self._apply_fill(request)
            case "settlement":
                return self._apply_settlement(request.amount)
            case "deposit":
                return self._apply_deposit(request.amount)
            case "withdrawal":
                return self._apply_withdrawal(request.amount)
        raise ValueError(f"the type of {request} is unknown")

    def _apply_order(self, order: Request, control_reason: str) -> str:
        value = order.quantity * order.price
        if order.id in self.open_orders:
            return "id_in_use"
        if value > MAX_INT64 and control_reason != "kill_switch":
            return "overflow"
        if control_reason != "ok":
            return control_reason
        if self.exposure + value > self.balance:
            return "insufficient_funds"
        self.exposure += value
        self.open_orders[order.id] = order
        return "ok"

    def _apply_cancel(self, cancel: Request) -> str:
        order = self.open_orders.get(cancel.order_id)
        if order is None or not matches_date(cancel, order):
            return "unknown_order"
        if cancel.symbol not in ("", order.symbol) or cancel.side not in ("", order.side):
            return "order_mismatch"
        self._release_quantity(order, order.quantity)
        return "ok"

    def _cancel_all_orders(self) -> str:
        self.exposure = self.filled_exposure
        self.open_orders.clear()
        return "ok"

    def _apply_fill(self, fill: Request) -> str:
        order = self.open_orders.get(fill.order_id)
        if order and order.trading_day != fill.order_day:
            order = None
        released_value = min(fill.quantity, order.quantity) * order.price if order else 0
        value = fill.quantity * fill.price
        if self.exposure - released_value + value > MAX_INT64:
            return "overflow"
        self.exposure += value
        self.filled_exposure += value
        if order is None:
            return "late_fill"
        self._release_quantity(order, min(fill.quantity, order.quantity))
        return "overfill" if fill.quantity > order.quantity else "ok"

    def _release_quantity(self, order: Request, quantity: int) -> None:
        self.exposure -= quantity * order.price
        if quantity == order.quantity:
            del self.open_orders[order.id]
        else:
            self.open_orders[order.id] = order._replace(quantity=order.quantity - quantity)

    def _apply_settlement(self, amount: int) -> str:
        if amount > self.filled_exposure:
            return "excess_settlement"
        self.filled_exposure -= amount
        self.exposure -= amount
        return "ok"

    def _apply_deposit(self, amount: int) -> str:
        if self.balance + amount > MAX_INT64:
            return "overflow"
        self.balance += amount
        return "ok"

    def _apply_withdrawal(self, amount: int) -> str:
        if amount > self.balance - self.exposure:
            return "insufficient_funds"
        self.balance -= amount
        return "ok"
