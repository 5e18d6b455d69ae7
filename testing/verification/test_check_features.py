"""Checks the model against the manual's examples, and that errors in a record are detected.

With FEATURE_RECORD set to a record that passes, the errors are planted in that one too.
"""

import json
import os
import unittest
from pathlib import Path

from features.model import Model, parse_amount
from features.promises import LIST_NAMES, Checker, read_record
from features.workload import ACCOUNTS, NUMBERED_ACCOUNT_COUNT

DAY = 20270110
DAY_START_TIME = 1799539200
ACCOUNT = "V0:0"
BUY = {"symbol": "IBM", "side": "buy", "order_type": "limit", "time_in_force": "day"}


class ModelTest(unittest.TestCase):
    def setUp(self):
        self.model = Model(NUMBERED_ACCOUNT_COUNT)
        self.account = self.model.accounts[ACCOUNT]
        self.submit("open_account", account_type="cash")
        self.submit("deposit", amount="100000")

    def submit(self, kind, **fields):
        row = {
            "type": kind,
            "account": ACCOUNT,
            "id": kind,
            "trading_day": 0,
            "gateway": 1,
            "time": 0,
        }
        return self.model.decide_request(row | fields)[1]

    def run_command(self, kind, setting, **fields):
        self.model.apply_command({"type": kind, "setting": setting, "time": 0} | fields, DAY)

    def assert_exposure(self, amount):
        self.assertEqual(self.account.get_exposure(), parse_amount(amount))

    def test_market_order_reserves_its_collar(self):
        self.run_command("reference_price", "", symbol="IBM", price="190")
        self.assertEqual(self.submit("order", quantity=10, **BUY), "collar_required")
        self.run_command("order_limit", "firm: collar_percent=5.00")
        self.submit("order", quantity=10, **BUY)
        self.assert_exposure(1995)

    def test_pending_replace_reserves_the_larger_version(self):
        self.run_command("venue_confirmation", "enabled")
        self.submit("order", quantity=500, price=190, **BUY)
        self.assertEqual(self.submit("withdrawal", amount="5000.0001"), "insufficient_funds")
        self.submit("fill", order_id="order", symbol="IBM", quantity=200, price=190)
        self.assertEqual(
            self.submit("replace", order_id="order", quantity=400, price=191), "pending"
        )
        self.assert_exposure(57_000)
        self.submit("venue_replace", order_id="replace")
        self.assert_exposure(38_200)

    def test_bust_restores_the_collateral_of_a_short_sale(self):
        self.run_command("instrument", "shortable=true", symbol="IBM", price="26")
        self.submit("order", quantity=100, price=25, **BUY | {"side": "sell_short"})
        self.assert_exposure(2600)
        trade = {
            "order_id": "order",
            "symbol": "IBM",
            "side": "sell_short",
            "quantity": 100,
            "price": 25,
        }
        self.submit("fill", **trade)
        self.assert_exposure(5100)
        self.submit("order", id="cover", quantity=100, price=51, **BUY)
        self.assert_exposure(5100)
        self.submit("bust", **trade)
        self.assert_exposure(0)
        self.assertEqual(self.account.balance, parse_amount(100_000))


def create_record():
    """Returns a valid record: two deposits, a retry, a FIX order, its fill and a query."""
    order_id, deposit = f"{DAY}/{ACCOUNT}/order", {"type": "deposit", "amount": "50"}
    trade = {"symbol": "IBM", "side": "buy", "price": "10", "quantity": 2}
    requests = [
        {"id": "open", "type": "open_account", "account_type": "cash"},
        *(deposit | {"id": name} for name in ("first", "second", "first")),
        {"id": "order", "type": "order", **BUY, **trade},
        {"id": "fill", "type": "fill", "order_id": "order", "order_day": DAY, **trade},
    ]
    record = {name: [] for name in LIST_NAMES}
    for sequence, fields in enumerate(requests, 1):
        request, is_fix = (
            fields | {"account": ACCOUNT, "trading_day": DAY},
            fields["type"] == "order",
        )
        sender = {"gateway": 1, "client": "desk-a" if is_fix else None}
        answer = {"outcome": "accepted", "reason": "ok", "partition": 0, "sequence": sequence}
        row = request | sender | answer | {"time": f"2027-01-10T00:00:0{sequence}.000000Z"}
        if is_duplicate := sequence == 4:
            row["duplicate_of"] = answer["sequence"] = 2
        record["audit"].append(row)
        record["attempts"].append(
            sender
            | {"start_time": DAY_START_TIME + sequence - 0.5, "end_time": DAY_START_TIME + sequence}
            | {"interface": "fix" if is_fix else "library", "request": request}
            | {"answer": None if is_fix else answer | {"duplicate": is_duplicate}}
        )
    report = {
        "client": "desk-a",
        "time": DAY_START_TIME + 6,
        "35": "8",
        "11": "order",
        "37": order_id,
    }
    record["reports"] = [
        report | {"150": "0", "17": "0-5-x", "14": "0", "151": "2"},
        report | {"150": "F", "17": "0-6-x", "14": "2", "151": "0"},
    ]
    record["reports"] += [item | {"client": "drop-copy"} for item in record["reports"]]
    empty = dict.fromkeys(
        ("partition", "balance", "exposure", "filled_exposure", "open_orders"), "0"
    )
    empty |= {"account_type": "credit", "account_status": "active"}
    final = empty | {"account": ACCOUNT, "balance": "80", "account_type": "cash"}
    record["accounts"] = [
        final if name == ACCOUNT else empty | {"account": name} for name in ACCOUNTS
    ]
    record["positions"] = [{"account": ACCOUNT, "collateral": "0", **trade}]
    times = {"start_time": DAY_START_TIME + 7, "end_time": DAY_START_TIME + 8}
    record["readings"] = [times | {"account": ACCOUNT, "subject": "", "fields": final}]
    node = {"partition": 0, "role": "risk", "ejection_cause": None, "digests": {"6": "a"}}
    partition = {"partition": 0, "parent": None, "trading_day": DAY, "trading_day_sequence": 0}
    record["status"] = [
        {"partitions": [partition], "nodes": [node | {"name": name} for name in "ab"]}
    ]
    return record | {"feed": record["audit"], "bench": ["verdict=pass"]}


def find_item(items, **fields):
    return next(item for item in items if fields.items() <= item.items())


def find_deposits(record):
    """Returns the library's attempts that executed a deposit, and their rows."""
    rows = {(row["partition"], row["sequence"]): row for row in record["audit"]}
    return [
        (attempt, rows[answer["partition"], answer["sequence"]])
        for attempt in record["attempts"]
        if (attempt["interface"], attempt["request"]["type"]) == ("library", "deposit")
        and (answer := attempt["answer"])["outcome"] == "accepted"
        and not answer["duplicate"]
    ]


def swap_deposits(record):
    attempts = record["attempts"]
    first, second = (attempts.index(attempt) for attempt, _ in find_deposits(record)[:2])
    attempts[first], attempts[second] = attempts[second], attempts[first]


def execute_retry(record):
    del next(row for row in record["audit"] if "duplicate_of" in row)["duplicate_of"]


def find_trade_report(record):
    return next(item for item in record["reports"] if item.get("150") == "F" and "97" not in item)


# Each entry has the expected kind of violation, and the function that plants the error.
PLANTED_ERRORS = [
    (
        "P7 row is from its attempt",
        lambda record: find_deposits(record)[0][0].update(start_time=2e9),
    ),
    ("P1 answer has its row", lambda record: record["audit"].remove(find_deposits(record)[0][1])),
    (
        "P1 answer has its row",
        lambda record: find_deposits(record)[0][0]["answer"].update(sequence=1),
    ),
    ("P1 command has a row", lambda record: record["commands"].append({"cause": "lost"})),
    ("P2 retry", execute_retry),
    ("P3", lambda record: record["status"][0]["nodes"][0].update(ejection_cause="digest_mismatch")),
    ("P4 order", swap_deposits),
    ("P7 row is from its attempt", lambda record: find_deposits(record)[0][0].update(end_time=0)),
    (
        "decision",
        lambda record: find_item(record["audit"], type="order", reason="ok").update(reason="x"),
    ),
    ("row was sent and not refused", lambda record: find_deposits(record)[0][1].update(gateway=99)),
    (
        "row was sent and not refused",
        lambda record: [
            a["answer"].update(outcome="refused") for a in record["attempts"] if a["answer"]
        ],
    ),
    ("final state", lambda record: record["accounts"][0].update(balance="0.0001")),
    ("final state", lambda record: record["positions"].pop()),
    (
        "query",
        lambda record: find_item(record["readings"], subject="")["fields"].update(exposure="1"),
    ),
    ("feed is complete", lambda record: record["feed"].pop(1)),
    ("feed equals audit", lambda record: record["feed"].append(record["feed"][-1])),
    ("feed order", lambda record: record["feed"].reverse()),
    (
        "FIX change is reported once",
        lambda record: record["reports"].remove(find_trade_report(record)),
    ),
    (
        "FIX change is reported once",
        lambda record: record["reports"].append(find_trade_report(record)),
    ),
    ("FIX quantities", lambda record: find_trade_report(record).update({"14": "0.1"})),
    ("FIX order of reports", lambda record: record["reports"].reverse()),
    (
        "FIX decision",
        lambda record: find_item(record["reports"], **{"150": "0"}).update({"150": "8"}),
    ),
    ("FIX request is answered", lambda record: record["reports"].clear()),
    ("bench", lambda record: record["bench"].append("verdict=fail")),
]


class PlantedErrorTest(unittest.TestCase):
    def assert_errors_are_detected(self, record):
        text = json.dumps(record)
        self.assertEqual(Checker(json.loads(text)).check_record(), [])
        for index, (kind, plant_error) in enumerate(PLANTED_ERRORS):
            with self.subTest(index=index, kind=kind):
                copy = json.loads(text)
                plant_error(copy)
                kinds = {violation.partition(":")[0] for violation in Checker(copy).check_record()}
                self.assertIn(kind, kinds)

    def test_small_record(self):
        self.assert_errors_are_detected(create_record())

    @unittest.skipUnless("FEATURE_RECORD" in os.environ, "FEATURE_RECORD is not set")
    def test_real_record(self):
        self.assert_errors_are_detected(read_record(Path(os.environ["FEATURE_RECORD"])))
