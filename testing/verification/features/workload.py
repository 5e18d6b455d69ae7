"""The recorded clients' requests and the operator's commands. No ID is used twice."""

import collections
import random

ID_PREFIX = "v-"
SYMBOL_PREFIX = "ZV."
NUMBERED_ACCOUNT_COUNT = 60_000
CREDIT_ACCOUNTS = [str(number) for number in range(59_001, 59_021)]
CASH_ACCOUNTS = [f"V{group}:{index}" for group in range(20) for index in range(3)]
ACCOUNTS = CREDIT_ACCOUNTS + CASH_ACCOUNTS
INSTRUMENT_HEADER = "symbol,reference_price,status,multiplier,shortable\n"
INSTRUMENTS = """ZV.A,100,active,1,true
ZV.B,0.601255,active,1,true
ZV.OPTION,2.5,active,100,true
ZV.LONG,40,active,1,false
ZV.HALT,20,active,1,true
ZV.UNPRICED,,active,1,true
"""
PRICES = {"ZV.A": 100, "ZV.B": 0.6, "ZV.OPTION": 2.5, "ZV.LONG": 40, "ZV.HALT": 20}
SYMBOL_WEIGHTS = dict.fromkeys(PRICES, 10) | {"ZV.A": 30, "ZV.UNPRICED": 2, "ZV.UNLISTED": 1}
TYPE_WEIGHTS = {
    **{"order": 300, "cancel": 90, "replace": 90, "fill": 170, "bust": 40, "mass_cancel": 6},
    **{"venue_cancel": 110, "venue_replace": 60, "venue_reject": 40, "deposit": 15},
    **{"withdrawal": 15, "settlement": 15, "set_balance": 12, "set_position": 20},
    **{"set_account_status": 8, "open_account": 1, "retry": 60, "conflict": 8, "duplicate": 20},
}
# A sender is (interface, gateway, client). `bench` has gateways 1 to 14.
LIBRARY_SENDERS = [("library", 15, None), ("library", 16, None)]
HTTP_SENDERS = [("http", 17, "desk-a"), ("http", 18, "desk-a")]
FIX_SENDERS = [("fix", 17, "desk-a"), ("fix", 18, "desk-b")]
DROP_COPY_SENDER = ("fix", 18, "drop-copy")
REQUESTS_PER_SECOND = 1500


def list_senders(request):
    """Returns the senders whose interfaces have all fields of `request`."""
    is_amendment = request["type"] in ("cancel", "replace")
    has_http_fields = not (is_amendment and "symbol" in request)
    has_fix_type = request["type"] in ("order", "mass_cancel") or not has_http_fields
    has_fix_fields = has_fix_type and request["trading_day"] and "order_day" not in request
    return (
        LIBRARY_SENDERS + HTTP_SENDERS * has_http_fields + FIX_SENDERS * (2 * bool(has_fix_fields))
    )


def list_setup_requests():
    requests = [("open_account", name, {"account_type": "cash"}) for name in CASH_ACCOUNTS]
    requests += [("deposit", name, {"amount": "200000"}) for name in ACCOUNTS]
    return [
        {"type": kind, "account": name, "id": f"{ID_PREFIX}{kind}", "trading_day": 0, **fields}
        for kind, name, fields in requests
    ]


def draw_command(rng):
    """Returns the arguments after DIR too. An `instruments` command ends with its file's row."""
    account, action = rng.choice(ACCOUNTS), rng.choice(["engage", "release", "release"])
    limits = ["--max-quantity=70", "--max-value=6000", "--collar-percent=3", "--max-duplicates=2"]
    status = rng.choice(["active", "halted", "restricted"])
    return rng.choice(
        [
            ["order-limit", f"--account={account}", *rng.sample(limits, 3)],
            ["exposure-limit", f"--group=V{rng.randrange(20)}", "--amount=40000"],
            ["throttle", "--client=desk-b", f"--orders-per-second={rng.choice([0, 40, 70])}"],
            ["kill-switch", action, f"--account={rng.choice(ACCOUNTS[18:22])}"]
            + ["--cancel-orders"] * (action == "engage"),
            ["kill-switch", action, rng.choice(["--client=desk-b", "--gateway=16"])],
            ["instruments", f"ZV.HALT,,{status},{rng.choice([1, 2])},true"],
        ]
    )


class Workload:
    """`dates` are yesterday, today and tomorrow, which begins after `boundary_seconds`."""

    def __init__(self, seed, dates, boundary_seconds):
        self.rng = random.Random(seed)
        self.dates = dates
        self.boundary_seconds = boundary_seconds
        self.history = []
        self.orders = collections.defaultdict(lambda: collections.deque(maxlen=3))
        self.replaces, self.fills = {}, {}

    def generate_plan(self, duration_seconds):
        """Yields (offset in seconds, sender, request)."""
        for index in range(duration_seconds * REQUESTS_PER_SECOND):
            offset = index / REQUESTS_PER_SECOND
            request = self._draw_request(f"{ID_PREFIX}{index}", self._draw_date(offset))
            yield offset, self.rng.choice(LIBRARY_SENDERS + list_senders(request)), request

    def _draw_date(self, offset):
        yesterday, today, tomorrow = self.dates
        if offset < self.boundary_seconds - 8:
            return self.rng.choices([today, 0, yesterday], [92, 6, 2])[0]
        weights = [80, 12, 6, 2] if offset < self.boundary_seconds else [10, 82, 6, 2]
        return self.rng.choices([today, tomorrow, 0, yesterday], weights)[0]

    def _draw_request(self, request_id, day):
        rng = self.rng
        kind = rng.choices(list(TYPE_WEIGHTS), TYPE_WEIGHTS.values())[0]
        if kind in ("retry", "conflict") and self.history:
            age = int(len(self.history) ** rng.random())
            request = self.history[-min(age, len(self.history))]
            return (
                request | {"amount": "7"} if kind == "conflict" and "amount" in request else request
            )
        account = rng.choice(ACCOUNTS[18:24] + ACCOUNTS + ["V0:NONE"])
        request = {"type": kind, "account": account, "id": request_id, "trading_day": day}
        request |= self._draw_fields(kind, account)
        if request["type"] == "order":
            self.orders[account].append(request)
        elif kind == "replace":
            self.replaces[account] = request
        elif kind == "fill":
            self.fills[account] = request
        # A late bust depends on whether the partition still has the record of its fill.
        if kind != "bust":
            self.history.append(request)
        return request

    def _draw_fields(self, kind, account):
        rng = self.rng
        symbol = rng.choices(list(SYMBOL_WEIGHTS), SYMBOL_WEIGHTS.values())[0]
        match kind:
            case "deposit" | "withdrawal" | "settlement":
                return {"amount": f"{rng.uniform(1, 30_000):.4f}"}
            case "set_balance":
                return {"amount": f"{rng.uniform(20_000, 500_000):.2f}"}
            case "set_position":
                side = rng.choice(["buy", "sell_short"])
                return {
                    "symbol": symbol,
                    "side": side,
                    "quantity": rng.choice(["0", "30.5", "200"]),
                }
            case "set_account_status":
                return {"account_status": rng.choice(["active"] * 30 + ["closing_only", "closed"])}
            case "open_account" if account in CASH_ACCOUNTS:
                return {"account_type": "cash"}
            case "mass_cancel":
                return {}
            case "bust" if account in self.fills:
                names = "order_id", "order_day", "symbol", "side", "quantity", "price"
                fill = self.fills.pop(account)
                return {name: fill[name] for name in names if name in fill}
            case "duplicate":
                return {"type": "order", "time_in_force": "ioc", "order_type": "limit"} | {
                    **{"symbol": "ZV.A", "side": "buy", "quantity": "1", "price": "100"}
                }
            case "cancel" | "replace" | "fill" | "venue_cancel" | "venue_replace" | "venue_reject":
                if self.orders[account]:
                    return self._draw_reference(kind, account)
        fields = {
            "type": "order",
            "symbol": symbol,
            "order_type": "limit",
            **self._draw_terms(symbol),
        }
        fields["side"] = rng.choices(["buy", "sell", "sell_short"], [5, 3, 2])[0]
        fields["time_in_force"] = rng.choices(["day", "gtc", "ioc"], [7, 2, 1])[0]
        if rng.random() < 0.08:
            fields["order_type"] = "market"
            del fields["price"]
        return fields

    def _draw_terms(self, symbol):
        rng = self.rng
        quantity = rng.choice([f"{rng.randrange(1, 9)}0", f"{rng.uniform(1, 80):.6f}"])
        price = PRICES.get(symbol, 10) * rng.uniform(0.965, 1.035)
        return {"quantity": quantity, "price": f"{price:.{rng.choice([2, 6])}f}"}

    def _draw_reference(self, kind, account):
        """Returns the fields of a request that names a recent order, or its replace."""
        rng = self.rng
        order = target = rng.choice(self.orders[account])
        replace = self.replaces.get(account)
        if replace and rng.random() < {"venue_replace": 0.9, "venue_reject": 0.4}.get(kind, 0.1):
            target = replace
            order = next((o for o in self.orders[account] if o["id"] == replace["order_id"]), order)
        fields = {"order_id": target["id"]}
        is_amendment = kind in ("cancel", "replace")
        if target["trading_day"] and (not is_amendment or rng.random() < 0.1):
            fields["order_day"] = target["trading_day"]
        if kind == "fill" or is_amendment and rng.random() < 0.7:
            symbol = order["symbol"] if rng.random() < 0.97 else "ZV.B"
            fields |= {"symbol": symbol, "side": order["side"]}
        if kind in ("replace", "fill"):
            fields |= self._draw_terms(order["symbol"])
        if kind == "fill" and rng.random() < 0.7:
            fields["quantity"] = rng.choice(["10", "2.5", order["quantity"]])
        if kind == "venue_reject" and rng.random() < 0.7:
            fields["reject_subject"] = rng.choice(["order", "cancel", "replace"])
        return fields
