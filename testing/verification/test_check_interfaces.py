"""Shows that the check of all interfaces accepts a correct record, and rejects each corruption."""

import contextlib
import io
import tempfile
import unittest
from pathlib import Path

from check_interfaces import check_directory
from interfaces.checking.promises import check_promises
from interfaces.observations import (
    Answer,
    Command,
    Message,
    Query,
    Reading,
    Record,
    Submission,
    read_record,
    write_record,
)
from request_fields import Request, format_fields

DEPOSIT = Request("deposit", 7, "D", amount=1_000_000)
ORDER = Request("order", 7, "A", "X", "buy", 6, 100_000, client="desk-a")
FILL = Request("fill", 7, "F", quantity=2, price=90_000, order_id="A")
CANCEL = Request("cancel", 7, "C", "Y", "buy", order_id="A", client="desk-b")
NODE = {"partition": 0, "role": "risk", "ejection_cause": None, "digests": {"1": "aa"}}
BACKUP_SEQUENCE = 14
DAY_UNPROVEN = Answer("unknown", "day_unproven")


def add_row(record, sequence, fields, partition=0):
    """The row with sequence number N is decided in second N."""
    row = {"partition": partition, "sequence": sequence, "time": f"1970-01-01T00:00:{sequence:02}Z"}
    record.audit.append(row | fields)


def add_decision(record, sequence, request, reason="ok", interface="http", day=1, original=None):
    outcome = {"ok": "accepted", "ambiguous_day": "unknown"}.get(reason, "rejected")
    decision = {"outcome": outcome, "reason": reason}
    fields = format_fields(request) | {"gateway": 1, "trading_day": day} | decision
    add_row(record, sequence, fields | ({"duplicate_of": original} if original else {}))
    answer_day = day - 1 if reason == "ambiguous_day" else day
    answer = Answer(*decision.values(), 0, original or sequence, bool(original), answer_day)
    add_submission(record, sequence, request, answer, interface)


def add_submission(record, time, request, answer, interface="http"):
    message = Message(request, creation_time=time)
    record.submissions.append(Submission(interface, 1, time, time + 0.5, message, answer))


def add_command(record, sequence, effect, fields):
    record.commands.append(Command(effect, sequence, sequence + 0.5))
    for partition in (0, 1):
        add_row(record, sequence, fields | {"outcome": "accepted"}, partition)


def create_original():
    nodes = [NODE | {"name": name} for name in ("risk-1", "risk-2")]
    record = Record(status=[{"nodes": nodes, "partitions": []}])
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
    close_day(record, 15, day=1)
    add_decision(record, 16, DEPOSIT, "ambiguous_day", "replay", day=2)
    add_decision(record, 17, ORDER, interface="fix", original=3)
    record.submissions[-1] = record.submissions[-1]._replace(message=Message(ORDER, 0, 2.9, True))
    add_decision(record, 18, DEPOSIT, day=2)
    record.submissions[-1] = record.submissions[-1]._replace(
        message=Message(DEPOSIT, day=2), answer=Answer("unknown", "timeout")
    )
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
    "undated deposit credited twice": ("submissions", ', "day": 2', "", "refusal"),
    "assumed day not searched": ("submissions", '"day": 2', '"day": -2', "refusal"),
    "refused but applied": ("submissions", '"unknown"', '"refused"', "refusal"),
    "other values executed": ("submissions", '"amount": 10000}', '"amount": 10001}', "P1"),
    "other client recorded": ("submissions", '"desk-a"', '"desk-b"', "P1"),
    "retry reported as new": ("submissions", '"duplicate": true', '"duplicate": false', "P1"),
    "answer renumbered": ("submissions", '"sequence": 16,', '"sequence": 15,', "P1"),
    "real-time order": ("submissions", '"end_time": 2.5', '"end_time": 0.5', "P1"),
    "decision of an earlier day": ("submissions", '_time": 2.9', '_time": 17', "FIX day"),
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
    "stale export": ("readings", '"sequence": 19', '"sequence": 15', "stale reading"),
    "hidden kill switch": ("readings", "[true", "[false", "reading"),
    "close without a command": ("commands", "close 1", "backup", "operator command: no"),
    "command without effect": ("commands", '"backup"', '"close 2"', "operator command: Command"),
    "feed differs": ("feed", '"sequence": 2,', '"sequence": 1,', "feed"),
    "backup omits a decision": ("commands", '"start_time": 14', '"start_time": 17', "backup"),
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


def close_day(record, sequence, day):
    add_command(record, sequence, f"close {day}", {"type": "end_of_day", "trading_day": day})


def list_violation_kinds(original):
    return [text.partition(":")[0] for text in check_promises(original, create_restored(original))]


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
        for name in ("submissions", "commands", "audit", "feed", "status"):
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
        add_decision(original, 22, request, day=2)
        add_decision(original, 23, request, day=2, original=22)
        replace_last_submission(original, answer=Answer("unknown", "timeout"))
        add_decision(original, 28, request, day=2, original=22)
        self.assertEqual([], list_violation_kinds(original))
        original.audit.pop()
        self.assertEqual(["P13"], list_violation_kinds(original))

    def test_rejects_rejection_by_an_assumed_day(self):
        original = create_original()
        add_decision(original, 22, DEPOSIT._replace(id="E"), "day_closed", "replay")
        self.assertIn("P1, P2 (replay)", list_violation_kinds(original))
        day_change = Answer("unknown", "day_changed", 0, None, False, -2)
        replace_last_submission(original, answer=day_change)
        self.assertEqual([], list_violation_kinds(original))

    def test_rejects_unproven_day_before_day_3(self):
        for time, expected in ((22, ["FIX day"]), (26, [])):
            with self.subTest(time=time):
                original = create_original()
                close_day(original, 25, day=2)
                add_submission(original, time, ORDER._replace(id="E"), DAY_UNPROVEN, "fix")
                self.assertEqual(expected, list_violation_kinds(original))

    def test_rejects_execution_with_unproven_day(self):
        original = create_original()
        close_day(original, 22, day=2)
        add_decision(original, 24, ORDER._replace(id="E"), "kill_switch", "fix", day=3)
        self.assertEqual([], list_violation_kinds(original))
        replace_last_submission(original, answer=DAY_UNPROVEN)
        self.assertEqual(["refusal"], list_violation_kinds(original))

    def test_rejects_unproven_day_if_a_kept_day_has_the_decision(self):
        previous, current = ORDER._replace(id="E"), ORDER._replace(id="G")
        for name, time, request, expected in (
            ("previous day", 28, previous, ["FIX day"]),
            ("current day", 28, current, ["FIX day"]),
            ("concurrent decision", 26, current, []),
            ("other values", 28, current._replace(quantity=1), []),
            ("expired day", 28, ORDER, []),
        ):
            with self.subTest(name):
                original = create_original()
                add_decision(original, 22, previous, "kill_switch", day=2)
                close_day(original, 23, day=2)
                add_decision(original, 26, current, "kill_switch", day=3)
                add_submission(original, time, request, DAY_UNPROVEN, "fix")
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
