"""Shows that the check of all interfaces accepts a correct record, and rejects each corruption."""

import contextlib
import io
import tempfile
import unittest
from pathlib import Path

from check_interfaces import check_directory
from interfaces.checking.partition_model import OUTCOMES
from interfaces.checking.promises import check_promises
from interfaces.observations import (
    Answer,
    Command,
    DateChange,
    Message,
    Query,
    Reading,
    Record,
    Submission,
    read_record,
    write_record,
)
from request_fields import Request, format_fields

DAYS = 20270110, 20270111, 20270112
DEPOSIT = Request("deposit", 7, "D", amount=1_000_000)
ORDER = Request("order", 7, "A", "X", "buy", 6, 100_000, client="desk-a", trading_day=DAYS[0])
FILL = Request("fill", 7, "F", quantity=2, price=90_000, order_id="A", order_day=DAYS[0])
CANCEL = Request("cancel", 7, "C", "Y", "buy", order_id="A", client="desk-b")
NODE = {"partition": 0, "role": "risk", "ejection_cause": None, "digests": {"1": "aa"}}
BACKUP_SEQUENCE = 14
REASONS = (
    "ok late_fill kill_switch id_conflict day_closed day_expired day_not_started"
    " possible_duplicate order_day_required request_expired"
).split()
SECOND, THIRD = (ORDER._replace(id="E", trading_day=day) for day in DAYS[1:])
# Name: (request, whether it is a flagged FIX resend, its reason if it is no duplicate).
REASONS_ON_THIRD_DAY = {
    "dropped date": (ORDER, False, "day_expired"),
    "future date": (THIRD._replace(trading_day=DAYS[2] + 1), False, "day_not_started"),
    "order of an ended date": (SECOND._replace(id="G"), False, "day_closed"),
    "deposit of an ended date": (DEPOSIT._replace(id="G", trading_day=DAYS[1]), False, "ok"),
    "reused ID": (THIRD, False, "kill_switch"),
    "resend with a new time": (THIRD, True, "possible_duplicate"),
    "undated ID of a kept date": (SECOND._replace(quantity=1, trading_day=0), False, "id_conflict"),
    "undated ID": (DEPOSIT._replace(amount=1), False, "id_conflict"),
    "fill with a request's ID": (FILL._replace(id="D"), False, "late_fill"),
    "fill without day": (
        FILL._replace(id="G", order_id="E", order_day=0),
        False,
        "order_day_required",
    ),
}


def add_row(record, sequence, fields, partition=0):
    """The row with sequence number N is decided in second N."""
    row = {"partition": partition, "sequence": sequence, "time": f"1970-01-01T00:00:{sequence:02}Z"}
    record.audit.append(row | fields)


def add_decision(record, sequence, request, reason="ok", interface="http", original=None):
    decision = {"outcome": OUTCOMES.get(reason, "rejected"), "reason": reason}
    fields = format_fields(request) | {"gateway": 1} | decision
    add_row(record, sequence, fields | ({"duplicate_of": original} if original else {}))
    answer = Answer(
        *decision.values(), 0, original or sequence, bool(original), request.trading_day
    )
    add_submission(record, sequence, request, answer, interface)


def add_submission(record, time, request, answer, interface="http"):
    record.submissions.append(Submission(interface, 1, time, time + 0.5, Message(request), answer))


def add_command(record, sequence, effect, fields):
    record.commands.append(Command(effect, sequence, sequence + 0.5))
    for partition in (0, 1):
        add_row(record, sequence, fields | {"outcome": "accepted"}, partition)


def create_original():
    nodes = [NODE | {"name": name} for name in ("risk-1", "risk-2")]
    record = Record(status=[{"nodes": nodes, "partitions": []}])
    record.date_changes.append(DateChange(DAYS[0], 0, 0, 0, []))
    add_decision(record, 1, DEPOSIT, interface="replay")
    add_decision(record, 2, Request("withdrawal", 7, "W", amount=10_000), interface="replay")
    add_decision(record, 3, ORDER, interface="fix")
    add_decision(record, 4, ORDER, original=3)
    add_decision(record, 5, ORDER._replace(client="desk-b"), "id_conflict")
    add_decision(record, 6, ORDER._replace(id="B"), "insufficient_funds")
    add_decision(record, 7, FILL)
    add_decision(record, 8, CANCEL, "order_mismatch")
    add_decision(record, 9, Request("settlement", 7, "S", amount=180_001), "excess_settlement")
    for sequence, command, setting, reason in (
        (10, "order_limit", "firm: max_quantity=5 max_value=0.0000", "quantity_limit"),
        (12, "kill_switch", "client desk-a: engaged", "kill_switch"),
    ):
        add_command(record, sequence, setting, {"type": command, "setting": setting})
        add_decision(record, sequence + 1, ORDER._replace(id=command), reason)
    record.commands.append(Command("backup", BACKUP_SEQUENCE, BACKUP_SEQUENCE + 0.5))
    change_date(record, 15, DAYS[1])
    add_decision(record, 17, DEPOSIT._replace(amount=1), "id_conflict", "replay")
    add_decision(record, 18, DEPOSIT._replace(trading_day=DAYS[1]))
    replace_last_submission(record, answer=Answer("unknown", "timeout"))
    add_decision(record, 19, ORDER, interface="fix", original=3)
    add_submission(record, 19, FILL._replace(client="desk-a"), Answer("forbidden", "no fills"))
    controls = {"firm": [False, 5, None], "client desk-a": [True, None, None]}
    record.readings = [
        Reading("fix", 7.6, 7.7, Query("order", 7, "A"), {"filled_quantity": 2, "symbol": "X"}),
        Reading("http", 6.6, 8.7, Query("account", 7), {"exposure": "58.0000"}),
        Reading("http", 20, 21, Query("decision", 7, "B"), {"reason": "insufficient_funds"}),
        Reading("accounts", 20, 21, Query("account", 7), {"balance": "199.0000"}, 19),
        Reading("controls", 20, 21, Query("controls"), {"controls": controls}),
    ]
    record.feed = record.audit
    return record


def create_restored(original):
    rows = [row for row in original.audit if row["sequence"] <= BACKUP_SEQUENCE]
    sequences = [BACKUP_SEQUENCE] * 2
    record = Record(audit=rows, feed=rows, status=original.status, restored_sequences=sequences)
    record.date_changes = original.date_changes[:1]
    add_decision(record, 30, ORDER, original=3)
    return record


def accept_instead(reason):
    """Returns the corruption in which every interface reports the same wrong decision."""
    return "*", f'"rejected", "reason": "{reason}"', '"accepted", "reason": "ok"', "decision"


# Name: (pattern of the original's files, correct text, corrupt text, start of a violation).
CORRUPTIONS = {
    "overdraft": accept_instead("insufficient_funds"),
    "ID of another client": accept_instead("id_conflict"),
    "cancel of another symbol": accept_instead("order_mismatch"),
    "settlement above the fills": accept_instead("excess_settlement"),
    "limit ignored": accept_instead("quantity_limit"),
    "kill switch ignored": accept_instead("kill_switch"),
    "retry executed again": ("audit", ', "duplicate_of": 3', "", "decision"),
    "repeated sequence": ("audit", '"sequence": 2,', '"sequence": 1,', "P7"),
    "undated deposit credited twice": ("submissions", ', "trading_day": 20270111', "", "refusal"),
    "refused but applied": ("submissions", '"unknown"', '"refused"', "refusal"),
    "other values executed": ("submissions", '"amount": 10000}', '"amount": 10001}', "P1"),
    "other client recorded": ("submissions", '"desk-a"', '"desk-b"', "P1"),
    "retry reported as new": ("submissions", '"duplicate": true', '"duplicate": false', "P1"),
    "answer renumbered": ("submissions", '"sequence": 9,', '"sequence": 8,', "P1"),
    "real-time order": ("submissions", '"end_time": 2.5', '"end_time": 0.5', "P1"),
    "decision of another date": ("submissions", "20270110}", "20270111}", "P1"),
    "permission ignored": ("submissions", '"forbidden"', '"refused"', "permissions"),
    "permission denied": ("submissions", '"unknown"', '"forbidden"', "permissions"),
    "wrong clock": ("audit", "01T00:00:07", "03T00:00:07", "P13"),
    "wrong fill total": ("readings", '"filled_quantity": 2', '"filled_quantity": 0', "reading"),
    "totals withheld": ("readings", '"filled_quantity": 2', '"has_quantities": false', "reading"),
    "wrong symbol": ("readings", '"X"', '"OTHER"', "reading"),
    "state from the future": ("readings", "8.7", "6.7", "reading"),
    "state from the past": ("readings", '6.6, "end_time": 8.7', '20, "end_time": 21', "reading"),
    "decision not found": ("readings", "insufficient_funds", "not_found", "reading"),
    "wrong export": ("readings", "199.0000", "99.0000", "reading"),
    "stale export": ("readings", '"sequence": 19', '"sequence": 5', "stale reading"),
    "hidden kill switch": ("readings", "[true", "[false", "reading"),
    "expiry without a cause": ("date_changes", "[16, 16]", "[14, 14]", "operator command: no"),
    "date changed late": ("date_changes", "[16, 16]", "[19, 19]", "schedule"),
    "command without effect": (
        "commands",
        '"backup"',
        '"firm: engaged"',
        "operator command: Command",
    ),
    "feed differs": ("feed", '"sequence": 2,', '"sequence": 1,', "feed"),
    "backup omits a decision": ("commands", '"start_time": 14', '"start_time": 18', "backup"),
    "restored history differs": ("*", '"id": "W"', '"id": "V"', "backup"),
    "diverged digest": ("status", '"aa"', '"ab"', "P3"),
    "incident": ("incidents", "", '"privacy: a leak"', "privacy"),
}


@contextlib.contextmanager
def write_records(original, restored):
    with tempfile.TemporaryDirectory() as path:
        for name, record in (("original", original), ("restored", restored)):
            Path(path, name).mkdir()
            write_record(record, Path(path, name))
        yield Path(path)


def find_violations(pattern, change_text):
    original = create_original()
    with write_records(original, create_restored(original)) as directory:
        for path in directory.glob(f"original/{pattern}.jsonl"):
            path.write_text(change_text(path.read_text()))
        records = read_record(directory / "original"), read_record(directory / "restored")
    return list(check_promises(*records))


def replace_last_submission(record, **fields):
    record.submissions[-1] = record.submissions[-1]._replace(**fields)


def change_date(record, sequence, day):
    """The orders expire at `sequence`, and `day` begins at the next one."""
    expiry = {"type": "end_of_day", "outcome": "accepted", "trading_day": day - 1}
    for partition in (0, 1):
        add_row(record, sequence, expiry, partition)
    record.date_changes.append(DateChange(day, sequence, sequence + 1.5, 0, [sequence + 1] * 2))


def list_violation_kinds(original):
    return [text.partition(":")[0] for text in check_promises(original, create_restored(original))]


def accepts_reason(request, is_resend, reason):
    original = create_original()
    add_decision(original, 22, SECOND, "kill_switch")
    change_date(original, 23, DAYS[2])
    add_decision(original, 25, THIRD._replace(id="H"), "kill_switch")
    add_decision(original, 26, request, reason, "fix")
    replace_last_submission(original, message=Message(request, is_resend=is_resend))
    return not list_violation_kinds(original)


class CheckInterfacesTest(unittest.TestCase):
    def test_accepts_correct_record(self):
        self.assertEqual([], find_violations("*", lambda text: text))

    def test_rejects_each_corruption(self):
        for name, (pattern, correct, corrupt, expected_prefix) in CORRUPTIONS.items():
            with self.subTest(name):
                violations = find_violations(
                    pattern, lambda text: text.replace(correct, corrupt, 1)
                )
                self.assertIn(
                    expected_prefix, [text[: len(expected_prefix)] for text in violations]
                )

    def test_rejects_each_empty_file(self):
        for name in ("submissions", "commands", "date_changes", "audit", "feed", "status"):
            with self.subTest(name):
                self.assertNotEqual([], find_violations(name, lambda _: ""))

    def test_rejects_feed_without_last_row(self):
        violations = find_violations("feed", lambda text: "\n".join(text.splitlines()[:-1]))
        self.assertEqual(["feed"], [text.partition(":")[0] for text in violations])

    def test_rejects_reordered_batch(self):
        original = create_original()
        first, second = original.submissions[:2]
        original.submissions[:2] = second._replace(start_time=first.start_time), first
        self.assertEqual(["P4"], list_violation_kinds(original))

    def test_matches_a_retry_with_its_own_row_after_a_timeout(self):
        original = create_original()
        request = DEPOSIT._replace(id="E")
        add_decision(original, 22, request)
        add_decision(original, 23, request, original=22)
        replace_last_submission(original, answer=Answer("unknown", "timeout"))
        add_decision(original, 28, request, original=22)
        self.assertEqual([], list_violation_kinds(original))
        original.audit.pop()
        self.assertEqual(["P13"], list_violation_kinds(original))

    def test_accepts_only_the_correct_reason_of_each_key(self):
        for name, (request, is_resend, expected) in REASONS_ON_THIRD_DAY.items():
            with self.subTest(name):
                accepted = [item for item in REASONS if accepts_reason(request, is_resend, item)]
                self.assertEqual([expected], accepted)

    def test_accepts_request_expired_only_after_an_undecided_fix_attempt(self):
        for interface, expected in (("fix", []), ("http", ["expiry"])):
            with self.subTest(interface):
                original = create_original()
                add_decision(original, 22, SECOND, "request_expired", interface)
                replace_last_submission(original, answer=Answer("unknown", "timeout"))
                self.assertEqual(expected, list_violation_kinds(original))

    def test_accepts_a_gateways_own_answer_only_for_a_date_that_has_not_begun(self):
        for day, expected in ((DAYS[1], ["P1, P2 (fix)"]), (DAYS[2], [])):
            with self.subTest(day):
                original = create_original()
                answer = Answer("unknown", "day_not_started")
                add_submission(original, 22, ORDER._replace(trading_day=day), answer, "fix")
                self.assertEqual(expected, list_violation_kinds(original))

    def test_rejects_record_without_readings(self):
        original = create_original()
        original.readings.clear()
        self.assert_missing_case(original, create_restored(original), "reading over http")

    def test_rejects_empty_record(self):
        self.assert_missing_case(Record(), Record(), "accepted order")

    def assert_missing_case(self, original, restored, case):
        with write_records(original, restored) as path, contextlib.redirect_stdout(io.StringIO()):
            self.assertRegex("\n".join(check_directory(path)), f"original cluster had no .*{case}")
