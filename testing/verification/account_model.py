"""The business rules of docs/requests.md for one account."""

from generate import ACCOUNT_COUNT, MAX_INT64


def parse_money(text):
    units, _, fraction = text.partition(".")
    return int(units + fraction.ljust(4, "0"))


class AccountModel:
    def __init__(self, number):
        self.exists = 1 <= number <= ACCOUNT_COUNT
        self.day = 1
        self.balance = 0
        self.exposure = 0
        self.open_orders = {}

    def advance_day(self, day):
        if day > self.day:
            self.day = day
            self.exposure = 0
            self.open_orders.clear()

    def apply_request(self, attempt):
        """Applies a request with an unused ID, and returns the expected reason."""
        if not self.exists:
            return "unknown_account"
        _, _, quantity, price, amount, order_id = attempt.values.split(",")
        if attempt.request_type == "order":
            return self._apply_order(attempt.request_id, int(quantity) * parse_money(price))
        if attempt.request_type == "cancel":
            return self._apply_cancel(order_id)
        return self._apply_deposit(parse_money(amount))

    def _apply_order(self, order_id, value):
        if value > MAX_INT64:
            return "overflow"
        if self.exposure + value > self.balance:
            return "insufficient_funds"
        self.exposure += value
        self.open_orders[order_id] = value
        return "ok"

    def _apply_cancel(self, order_id):
        if order_id not in self.open_orders:
            return "unknown_order"
        self.exposure -= self.open_orders.pop(order_id)
        return "ok"

    def _apply_deposit(self, amount):
        if self.balance + amount > MAX_INT64:
            return "overflow"
        self.balance += amount
        return "ok"
