"""Checks a record of recorder.py. Each violation is a string that starts with its kind."""

import collections
import csv
import json
import math
from datetime import datetime
from decimal import Decimal

from digests import check_digests
from record_files import Violation

from features.model import VENUE_EVENTS, Model, parse_amount, parse_millionths
from features.workload import ACCOUNTS, DROP_COPY_SENDER, FIX_SENDERS, NUMBERED_ACCOUNT_COUNT

# How far a row's time may follow the end of its attempt, although both are of one clock.
CLOCK_TOLERANCE_SECONDS = 0.02
# How far it may precede the arrival of its request: the leader stamps a batch at its start.
MAX_TIME_LEAD_SECONDS = 1
PENDING_EXPIRY_SECONDS = 30
KEPT_DATE_COUNT = 2
LIST_NAMES = "attempts readings reports feed audit status commands bench incidents".split()
VALUE_NAMES = "type order_id order_day order_type time_in_force account_type account_status".split()
UNRECORDED_REASONS = ("id_conflict", "day_expired", "order_day_required")
Change = collections.namedtuple("Change", "client filled_quantity open_quantity")


def read_lines(path):
    return path.read_text().splitlines() if path.exists() else []


def read_record(directory):
    record = {
        name: list(map(json.loads, read_lines(directory / f"{name}.jsonl"))) for name in LIST_NAMES
    }
    for name in ("accounts", "positions"):
        rows = csv.DictReader(read_lines(directory / f"{name}.csv"))
        record[name] = [row for row in rows if row["account"] in ACCOUNTS]
    return record


def get_position(row):
    return row["partition"], row["sequence"]


def parse_exec_id(report):
    """Returns the position of the report's row, or None for a pending or status report."""
    parts = report.get("17", "").split("-")
    return (int(parts[0]), int(parts[1])) if len(parts) in (3, 4) and report["150"] != "I" else None


def get_key(request):
    return str(request["account"]), request["id"], request["type"] in VENUE_EVENTS


def get_values(request):
    """Returns what a retry must repeat, besides its key. No conflict differs only in a side."""
    numbers = [Decimal(str(request.get(name, 0))) for name in ("quantity", "price", "amount")]
    names = VALUE_NAMES if request["type"] != "replace" else VALUE_NAMES[:3]
    texts = [request.get(name) for name in (*names, "symbol")]
    side = request.get("side", "buy")
    return *numbers, *texts, side, request.get("reject_subject", "unspecified")


def normalize_row(row):
    time = Decimal(f"{datetime.fromisoformat(row['time'].replace('Z', '+00:00')).timestamp():.6f}")
    return row | {"time": time} | ({"account": str(row["account"])} if "account" in row else {})


def describe_account(account):
    amounts = account.balance, account.get_exposure(), account.get_filled_exposure()
    return {
        "": {"account": (*amounts, len(account.orders), account.type, account.status)},
        "/orders": {
            order.row["sequence"]: (
                order.get_status(),
                order.filled,
                order.get_open_quantity(order.version),
            )
            for order in account.orders
        },
        "/positions": {
            (symbol, side): (quantity, collateral)
            for symbol, item in account.positions.items()
            for side, quantity, collateral in (
                ("buy", item.long, 0),
                ("sell_short", item.short, item.collateral),
            )
            if quantity
        },
    }


def parse_reading(subject, fields):
    """Returns the value that `describe_account` has for `subject`."""
    if subject == "/orders":
        names = "filled_quantity", "open_quantity"
        return {
            item["sequence"]: (item["status"], *(parse_millionths(item[name]) for name in names))
            for item in fields["orders"]
        }
    if subject == "/positions":
        return {
            (item["symbol"], item["side"]): (
                parse_millionths(item["quantity"]),
                parse_amount(item["collateral"]),
            )
            for item in fields["positions"]
        }
    amounts = [parse_amount(fields[name]) for name in ("balance", "exposure", "filled_exposure")]
    texts = fields["account_type"], fields["account_status"]
    return {"account": (*amounts, int(fields["open_orders"]), *texts)}


class Checker:
    def __init__(self, record):
        self.record = record
        self.violations = list(record["incidents"])
        self.counts = collections.Counter()
        rows = (row for row in record["audit"] if row["type"] != "gateway_rejection")
        self.rows = {get_position(row): normalize_row(row) for row in rows}
        self.partitions = {item["partition"]: item for item in record["status"][-1]["partitions"]}
        self.owners = {
            row["account"]: row["partition"]
            for row in sorted(self.rows.values(), key=lambda row: row["sequence"])
            if "id" in row
        }
        self.attempts = collections.defaultdict(list)
        for attempt in record["attempts"]:
            self.attempts[get_key(attempt["request"])].append(attempt)
        # By (partition, sequence, order ID).
        self.changes = {}

    def expect(self, condition, kind, *details):
        self.counts[f"checked: {kind}"] += 1
        if not condition:
            self.violations.append(f"{kind}: {' '.join(map(str, details))}")

    def check_record(self):
        exported = sorted(row["account"] for row in self.record["accounts"])
        self.expect(exported in ([], sorted(ACCOUNTS)), "exported accounts", exported)
        self.bound_log_times()
        for partition in self.partitions:
            self.check_partition(partition)
        self.check_answers()
        self.check_senders()
        self.check_order()
        self.check_reports()
        for _, _, client in (*FIX_SENDERS, DROP_COPY_SENDER):
            self.check_changes(client)
        self.check_feed()
        causes = {row.get("cause") for row in self.rows.values()}
        for command in self.record["commands"]:
            self.expect(command["cause"] in causes, "P1 command has a row", command)
        summary = " ".join(self.record["bench"][-1:])
        self.expect("verdict=pass" in summary, "bench", self.record["bench"][-4:])
        try:
            self.counts["checked: P3 digests"] = check_digests(self.record["status"])
        except Violation as violation:
            self.violations.append(str(violation))
        return self.violations

    def bound_log_times(self):
        """Sets each row's `logged_by_time`: by then, a client had received it or a later row."""
        receipts = [(parse_exec_id(item), item["time"]) for item in self.record["reports"]]
        for attempt in self.record["attempts"]:
            if (attempt["answer"] or {}).get("outcome") in ("accepted", "rejected"):
                receipts.append((get_position(attempt["answer"]), attempt["end_time"]))
        first_times = dict(sorted(receipts, key=lambda receipt: -receipt[1]))
        bounds = collections.defaultdict(lambda: math.inf)
        for position, row in sorted(self.rows.items(), reverse=True):
            times = first_times.get(position, math.inf), float(row["time"]) + MAX_TIME_LEAD_SECONDS
            row["logged_by_time"] = bounds[position[0]] = min(bounds[position[0]], *times)

    def list_history(self, partition):
        """Returns the partition's rows, after those that it has inherited in a split."""
        status = self.partitions[partition]
        inherited = [] if status["parent"] is None else self.list_history(status["parent"])
        own_rows = [row for position, row in sorted(self.rows.items()) if position[0] == partition]
        return [row for row in inherited if row["sequence"] <= status["fork_sequence"]] + own_rows

    def check_partition(self, partition):
        """Applies the history to the model, and compares decisions, readings and the exports."""
        model, originals, days = Model(NUMBERED_ACCOUNT_COUNT), {}, set()
        status = self.partitions[partition]
        current_day = self.record["status"][0]["partitions"][0]["trading_day"]
        readings = [
            item
            for item in self.record["readings"]
            if self.owners.get(item["account"]) == partition
        ]
        readings.sort(key=lambda reading: -reading["start_time"])
        open_readings = []
        for row in self.list_history(partition):
            while readings and readings[-1]["start_time"] < row["logged_by_time"]:
                open_readings.append(readings.pop())
            open_readings = [
                item for item in open_readings if not self.resolve_reading(model, item, row)
            ]
            if row["sequence"] > status["trading_day_sequence"]:
                current_day = status["trading_day"]
            model.changes = []
            if "id" not in row:
                model.apply_command(row, current_day)
                self.counts[f"command {row['type']}"] += 1
            else:
                self.check_decision(model, row, originals, days, current_day)
            for order in model.changes:
                leaves = order.get_open_quantity(order.version) * order.is_open
                change = Change(order.row.get("client"), order.filled, leaves)
                self.changes[(*get_position(row), order.row["id"])] = change
        for reading in open_readings + readings:
            self.resolve_reading(model, reading, None)
        for row in self.record["accounts"]:
            if int(row["partition"]) == partition:
                positions = [
                    item for item in self.record["positions"] if item["account"] == row["account"]
                ]
                expected = describe_account(model.accounts[row["account"]])
                for subject, fields in (("", row), ("/positions", {"positions": positions})):
                    is_equal = parse_reading(subject, fields) == expected[subject]
                    self.expect(is_equal, "final state", fields, "differs from", expected[subject])

    def resolve_reading(self, model, reading, next_row):
        """Returns False while the state after `next_row` may still be the one that was read."""
        is_last = not next_row or next_row["time"] > reading["end_time"] + CLOCK_TOLERANCE_SECONDS
        if not is_last and next_row.get("account", reading["account"]) != reading["account"]:
            return False
        # A list is not read at one instant, so each entry may be of another state.
        expected = describe_account(model.accounts[reading["account"]])[reading["subject"]]
        actual = parse_reading(reading["subject"], reading["fields"])
        keys = reading.get("wrong_keys", expected.keys() | actual.keys())
        wrong_keys = {key for key in keys if expected.get(key) != actual.get(key)}
        reading["wrong_keys"] = wrong_keys
        if is_last or not wrong_keys:
            self.expect(not wrong_keys, "query", wrong_keys, reading, "differs from", expected)
        return is_last or not wrong_keys

    def check_decision(self, model, row, originals, days, current_day):
        key, day = get_key(row), row["trading_day"]
        original = originals.get(key)
        # The first request of a started date drops an old one, and may be one of `bench`.
        if day == current_day or row["reason"] == "day_expired":
            days.add(current_day)
        actual = row["outcome"], row["reason"], row.get("duplicate_of")
        if day and sum(other > day for other in days) >= KEPT_DATE_COUNT:
            expected = "unknown", "day_expired", None
        elif original:
            clients = {original.get("client"), row.get("client")} - {None}
            is_equal = get_values(original) == get_values(row) and len(clients) < 2
            decision = original["outcome"], original["reason"], original["sequence"]
            expected = decision if is_equal else ("rejected", "id_conflict", None)
        elif self.is_optional_rejection(row, originals):
            expected = "rejected", row["reason"], None
        elif row["type"] == "order" and 0 < day < current_day and row["time_in_force"] != "gtc":
            expected = "rejected", "day_closed", None
        else:
            expected = *model.decide_request(row), None
        if not original and expected[1] not in UNRECORDED_REASONS:
            originals[key] = row
        self.counts[f"reason {'duplicate' if expected[2] else expected[1]}"] += 1
        self.expect(
            actual == expected, "P2 retry" if original else "decision", row, "is not", expected
        )

    def is_optional_rejection(self, row, originals):
        """Returns whether `row` has a rejection that the manual permits, but does not require."""
        if row["reason"] == "request_expired":
            starts = [
                item["start_time"] for item in self.attempts[get_key(row)] if not item["answer"]
            ]
            return any(start + PENDING_EXPIRY_SECONDS < row["time"] for start in starts)
        if row["reason"] == "order_day_required" and not row.get("order_day"):
            return (row["account"], row["order_id"], False) not in originals
        return False

    def check_answers(self):
        """Each decision that a client has received must have its row."""
        executed_positions = set()
        for attempt in self.record["attempts"]:
            request, answer = attempt["request"], attempt["answer"] or {"outcome": "by report"}
            self.counts[f"{attempt['interface']} {answer['outcome']}"] += 1
            self.expect(answer["outcome"] != "error", "valid request", attempt)
            if answer["outcome"] not in ("accepted", "rejected"):
                continue
            row = self.rows.get(position := get_position(answer))
            is_own = (
                row
                and "id" in row
                and (get_key(row), get_values(row)) == (get_key(request), get_values(request))
            )
            is_equal = is_own and (row["outcome"], row["reason"]) == (
                answer["outcome"],
                answer["reason"],
            )
            self.expect(
                is_equal and "duplicate_of" not in row, "P1 answer has its row", attempt, row
            )
            if is_equal and not answer["duplicate"]:
                is_first = (
                    position not in executed_positions and row["gateway"] == attempt["gateway"]
                )
                is_timely = attempt["start_time"] < row["logged_by_time"]
                is_timely &= row["time"] < attempt["end_time"] + CLOCK_TOLERANCE_SECONDS
                self.expect(is_first and is_timely, "P7 row is from its attempt", attempt, row)
                executed_positions.add(position)

    def check_senders(self):
        """Each row must come from an attempt that was not refused, in the account's partition."""
        forks = [
            item["fork_sequence"] for item in self.partitions.values() if item["parent"] is not None
        ]
        for row in self.rows.values():
            if "id" not in row:
                continue
            has_attempt = any(
                (attempt["gateway"], attempt["client"]) == (row["gateway"], row.get("client"))
                and attempt["request"]["trading_day"] == row["trading_day"]
                and get_values(attempt["request"]) == get_values(row)
                and (attempt["answer"] or {}).get("outcome") != "refused"
                for attempt in self.attempts[get_key(row)]
            )
            self.expect(has_attempt, "row was sent and not refused", row)
            if forks and row["sequence"] > max(forks):
                owner = self.owners.get(row["account"], row["partition"])
                self.expect(row["partition"] == owner, "row is in its account's partition", row)

    def check_order(self):
        """P4, for the requests that were executed by the only attempt that preceded their row."""
        first_rows = {}
        for _, row in sorted(self.rows.items(), key=lambda item: item[1]["time"]):
            if "id" in row:
                first_rows.setdefault(get_key(row), row)
        last_sequences = {}
        for attempt in self.record["attempts"]:
            key = get_key(attempt["request"])
            row = first_rows.get(key)
            if attempt["interface"] == "http" or not row:
                continue
            limit = row["logged_by_time"]
            if [item for item in self.attempts[key] if item["start_time"] < limit] == [attempt]:
                stream = attempt["interface"], attempt["gateway"], row["partition"]
                self.expect(
                    row["sequence"] > last_sequences.get(stream, 0), "P4 order", attempt, row
                )
                last_sequences[stream] = row["sequence"]

    def check_reports(self):
        """Each FIX request needs a final report, and each stated decision its row."""
        answer_times, rows_by_id = {}, collections.defaultdict(list)
        for row in self.rows.values():
            rows_by_id[row.get("id")].append(row)
        for report in self.record["reports"]:
            message_type, exec_type, text = report["35"], report.get("150"), report.get("58", "")
            request_id = report.get("11", report.get("379"))
            self.counts[f"FIX message {message_type} {exec_type or ''}"] += 1
            self.expect(message_type not in ("3", "5", "B"), "FIX session", report)
            if message_type == "j" or not text.startswith(("refused:", "unknown:")):
                answer_times[report["client"], request_id] = report["time"]
            if message_type == "r":
                outcomes = {row["outcome"] for row in rows_by_id[request_id]}
                outcome = "rejected" if report["531"] == "0" else "accepted"
                self.expect(outcome in outcomes, "FIX mass cancel", report)
            elif message_type == "9":
                # The venue's rejection of a pending request has this message too.
                reasons = {row["reason"] for row in rows_by_id[request_id]}
                self.expect(reasons & {text, "pending"}, "FIX cancel reject", report, reasons)
            elif position := parse_exec_id(report):
                row = self.rows.get(position)
                self.expect(row, "P1 report has its row", report)
                if row and row.get("id") == request_id:
                    is_equal = (exec_type == "8") == (row["outcome"] == "rejected")
                    is_equal &= exec_type != "8" or text.startswith(row["reason"])
                    self.expect(is_equal, "FIX decision", report, row)
        for attempt in self.record["attempts"]:
            if attempt["interface"] == "fix":
                answer_time = answer_times.get((attempt["client"], attempt["request"]["id"]), 0)
                self.expect(answer_time > attempt["start_time"], "FIX request is answered", attempt)

    def check_changes(self, client):
        """Each change of an order that `client` follows needs one report, besides PossResends."""
        changes = {
            key: change
            for key, change in self.changes.items()
            if client in (change.client, DROP_COPY_SENDER[2])
        }
        order_ids = {key[:2]: key[2] for key in self.changes}
        report_counts, last_sequences = {}, {}
        for report in self.record["reports"]:
            if report["client"] != client or not (position := parse_exec_id(report)):
                continue
            order_id = report["37"].replace("/", "-", 2).split("-", 2)[-1]
            order_id = order_ids.get(position) if order_id == "NONE" else order_id
            key, is_new = (*position, order_id), report.get("97") != "Y"
            report_counts[key] = report_counts.get(key, 0) + is_new
            if is_new and key in changes:
                quantities = [parse_millionths(report.get(tag, -1)) for tag in ("14", "151")]
                is_equal = Change(changes[key].client, *quantities) == changes[key]
                self.expect(is_equal, "FIX quantities", report, changes[key])
                is_ordered = position[1] >= last_sequences.get(order_id, 0)
                self.expect(is_ordered, "FIX order of reports", report)
                last_sequences[order_id] = position[1]
        # A rejected replace can leave its order filled, and an OrderCancelReject has no ExecID.
        closing_rejects = {
            report["11"]
            for report in self.record["reports"]
            if (report["client"], report["35"], report.get("39")) == (client, "9", "2")
            and report["58"] == "venue_reject"
        }
        for key in changes:
            row = self.rows[key[:2]]
            if row["type"] == "venue_reject" and row["order_id"] in closing_rejects:
                report_counts[key] = report_counts.get(key, 0) + 1
            details = client, key, report_counts.get(key), row
            self.expect(report_counts.get(key) in (0, 1), "FIX change is reported once", *details)

    def check_feed(self):
        """The feed must have the audit's rows once each, and those of an account in order."""
        feed = self.record["feed"]
        audit = {get_position(row): row for row in self.record["audit"]}
        last_sequences = {}
        for row in feed:
            self.expect(audit.pop(get_position(row), None) == row, "feed equals audit", row)
            for stream in (
                ("partition", row["partition"]),
                ("account", row["account"] if "id" in row else object()),
            ):
                self.expect(row["sequence"] > last_sequences.get(stream, 0), "feed order", row)
                last_sequences[stream] = row["sequence"]
        self.expect(
            not audit,
            "feed is complete",
            len(audit),
            "rows, such as",
            next(iter(audit.values()), ""),
        )
