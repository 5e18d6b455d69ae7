"""Shows that the checker accepts a correct record, and rejects each corruption of it."""

import contextlib
import io
import itertools
import json
import tempfile
import types
import unittest
from pathlib import Path

from check import find_violations
from decisions import check_account
from record import write_retries
from record_files import REQUEST_HEADER, Violation, parse_attempt
from trading_days import TradingDays

RESULT_HEADER = "row,outcome,reason,partition,sequence,duplicate,latency_us,trading_day\n"


def format_status(time, state, ejection_cause, digest):
    healthy = {
        "name": "risk-1",
        "partition": 0,
        "role": "risk",
        "host": "a",
        "state": "active",
        "ejection_cause": None,
        "applied": time,
        "digests": {str(time): digest},
    }
    faulty = healthy | {"name": "risk-2", "host": "b"}
    faulty |= {"state": state, "ejection_cause": ejection_cause}
    return json.dumps({"time": time, "nodes": [healthy, faulty]}) + "\n"


CORRECT_RECORD = {
    "load-requests.csv": REQUEST_HEADER
    + "0,1,deposit,7,D,,,,,100,,\n"
    + "10,1,order,7,A,X,buy,6,10,,,\n"
    + "20,2,order,7,B,X,buy,6,10,,,\n"
    + "30,3,order,7,A,X,buy,6,10,,,\n"
    + "40,3,deposit,7,A,,,,,1,,\n"
    + "9000,4,deposit,8,E,,,,,1,,\n"
    + "10000000,1,cancel,7,C,,,,,,A,\n"
    + "10500000,1,deposit,9,F,,,,,5,,\n"
    + "13000000,1,cancel,9,H,,,,,,F,\n"
    + "21000000,1,order,7,G,X,buy,9,10,,,\n"
    + "22000000,1,order,7,A,X,buy,10,10,,,\n",
    "load-results.csv": RESULT_HEADER
    + "1,accepted,ok,0,10,false,900,1\n"
    + "2,accepted,ok,0,20,false,900,1\n"
    + "3,rejected,insufficient_funds,0,30,false,900,1\n"
    + "4,accepted,ok,0,20,true,900,1\n"
    + "5,rejected,id_conflict,0,40,false,900,1\n"
    + "6,accepted,ok,0,50,false,901,1\n"
    + "7,unknown,timeout,0,,false,3000000,-1\n"
    + "8,refused,unavailable,0,,false,5,-1\n"
    + "9,refused,unavailable,0,,false,6,-1\n"
    + "10,accepted,ok,0,70,false,902,1\n"
    + "11,accepted,ok,0,80,false,900,2\n",
    "retry-requests.csv": REQUEST_HEADER
    + "0,2,cancel,7,C,,,,,,A,1\n"
    + "1,2,deposit,9,F,,,,,5,,1\n"
    + "2,2,deposit,8,E,,,,,1,,1\n"
    + "3,2,deposit,9,Z,,,,,5,,-1\n",
    "retry-results.csv": RESULT_HEADER
    + "1,accepted,ok,0,60,true,900,1\n"
    + "2,rejected,day_closed,0,90,false,900,1\n"
    + "3,accepted,ok,0,50,true,900,1\n"
    + "4,unknown,day_changed,0,,false,900,-2\n",
    "accounts.jsonl": (
        '{"account": 7, "balance": "100.0", "exposure": "60.0", "open_orders": 1, "sequence": 45}\n'
        '{"account": 6, "balance": "0.0", "exposure": "0.0", "open_orders": 0, "sequence": 46}\n'
    ),
    "status.jsonl": format_status(1006, "active", None, "aa")
    + format_status(1019, "active", None, "bb")
    + format_status(1023, "ejected", "inbound_loss", "cc")
    + format_status(1029, "active", None, "dd"),
    "start-time": "1000\n",
    "faults.csv": "name,start_time,end_time,expectation,host\n"
    + "kill,1000,1005,no_pause,b\n"
    + "power loss,1010,1018,outage,\n"
    + "packet loss,1020,1025,loss_ejection,b\n",
}

# Name: (file, correct text, corrupt text, prefix of the expected violation).
CORRUPTIONS = {
    "overdraft": ("load-results.csv", "3,rejected,insufficient_funds", "3,accepted,ok", "P5"),
    "false rejection": ("load-results.csv", "10,accepted,ok", "10,rejected,overflow", "P5"),
    "early day_closed": ("load-results.csv", "11,accepted,ok", "11,rejected,day_closed", "P5"),
    "ambiguous but executed": ("load-requests.csv", "buy,10,10,,,", "buy,6,10,,,", "P5"),
    "not ambiguous": ("load-results.csv", "11,accepted,ok", "11,rejected,ambiguous_day", "P5"),
    "closed day executed": ("retry-results.csv", "rejected,day_closed", "accepted,ok", "P5"),
    "retry executed again": ("load-results.csv", "20,true", "35,false", "P2"),
    "retry renumbered": ("load-results.csv", "20,true", "21,true", "P2"),
    "conflict accepted": ("load-results.csv", "rejected,id_conflict", "accepted,ok", "P2"),
    "decision lost": (
        "retry-results.csv",
        "accepted,ok,0,50,true",
        "rejected,day_closed,0,95,false",
        "P2",
    ),
    "refused but applied": ("retry-results.csv", "90,false", "65,true", "refusal"),
    "decision withheld": ("retry-requests.csv", "9,Z,,,,,5,,-1", "8,E,,,,,1,,-1", "P2"),
    "day_changed before the close": (
        "load-results.csv",
        "9,refused,unavailable,0,,false,6,-1",
        "9,unknown,day_changed,0,,false,6,-2",
        "P2",
    ),
    "next day's decision withheld": (
        "retry-requests.csv",
        "deposit,9,Z,,,,,5,,-1",
        "order,7,A,X,buy,10,10,,,-1",
        "P2",
    ),
    "next day not assumed": ("retry-results.csv", "900,-2", "900,2", "P2"),
    "gateway order": ("load-results.csv", "0,10,false", "0,25,false", "P4"),
    "real-time order": ("load-results.csv", "0,50,false", "0,5,false", "P1"),
    "shared sequence": ("load-results.csv", "0,30,false", "0,20,false", "P7"),
    "wrong exposure": ("accounts.jsonl", '"60.0"', '"0.0"', "P5"),
    "diverged digest": ("status.jsonl", '"bb"', '"bc"', "P3"),
    "ejected as diverged": ("status.jsonl", "inbound_loss", "digest_mismatch", "P3"),
    "executed on another day": ("load-requests.csv", "buy,10,10,,,", "buy,10,10,,,1", "P2"),
    "assumed day stated as certain": ("load-results.csv", "3000000,-1", "3000000,1", "P2"),
    "decision with an assumed day": ("load-results.csv", "40,false,900,1", "40,false,900,-1", "P2"),
    "missing result": ("load-results.csv", "11,accepted,ok,0,80,false,900,2\n", "", "record"),
    "unresolved": ("retry-results.csv", "accepted,ok,0,50", "unknown,timeout,0,", "record"),
    "pause": ("load-results.csv", ",901,", ",200000,", "P6"),
    "slow failover": ("load-results.csv", ",902,", ",1000001,", "P5"),
    "answer in an outage": ("faults.csv", "1000,1005,no_pause", "990,1005,outage", "P1"),
    "no refusal": ("faults.csv", "no_pause", "refusals", "P5"),
    "wrong node ejected": ("faults.csv", "loss_ejection,b", "loss_ejection,a", "P8"),
    "unknown row too early": ("retry-results.csv", "0,60,true", "0,15,true", "P4"),
    "unknown row too late": ("retry-results.csv", "0,60,true", "0,75,true", "P4"),
    "stale account sample": ("accounts.jsonl", '"sequence": 46', '"sequence": 44', "P1"),
    "late refusal": ("load-requests.csv", "10500000,", "11000001,", "P5"),
    "cancel refused": ("load-results.csv", "9,refused,unavailable", "9,refused,low_disk", "disk"),
    "slot not moved": ("faults.csv", "loss_ejection,b", "replacement,b", "replacement"),
    "active but behind": ("status.jsonl", '"applied": 1029', '"applied": 1022', "P9"),
    "no rejoin": ("status.jsonl", '"active"', '"recovering"', "P9"),
}


# Day 1 closes between sequence numbers 20 and 30. (ID, amount, day, sequence) of accepted deposits:
DEPOSITS = [("A", 1, 1, 10), ("B", 1, 1, 20), ("B", 2, 2, 30), ("C", 1, 2, 40)]

# (ID, amount, requested day, sequence) of one more deposit: all its correct results.
# A result is (reason, sequence, day), and is a duplicate if it has another sequence number.
RESULTS_AROUND_CLOSE = {
    ("A", 9, "", 15): {("id_conflict", 15, 1)},
    ("A", 9, "", 25): {("id_conflict", 25, 1), ("ok", 25, 2)},
    ("A", 9, "", 50): {("ok", 50, 2)},
    ("A", 9, 1, 50): {("id_conflict", 50, 1)},
    ("A", 9, -1, 50): set(),
    ("B", 9, "", 50): {("id_conflict", 50, 2)},
    # A duplicate's own sequence number is not reported, so it may have preceded the close.
    ("B", 1, "", 50): {("ambiguous_day", 50, 1), ("ok", 20, 1)},
    ("A", 1, -1, 50): {("ok", 10, 1)},
    ("A", 1, -2, 50): {("ambiguous_day", 50, 1)},
    ("B", 2, -1, 50): {("ok", 30, 2)},
    ("C", 1, -1, 50): {("ok", 40, 2)},
    ("C", 9, 1, 50): {("day_closed", 50, 1)},
    ("C", 9, -1, 50): set(),
    ("D", 1, 1, 50): {("day_closed", 50, 1)},
    ("D", 1, -1, 50): set(),
    ("D", 1, -2, 50): {("ok", 50, 2)},
}


def format_deposit(row, request, result):
    """Returns the lines of the request file and the result file."""
    request_id, amount, requested_day, own_sequence = request
    reason, sequence, day = result
    outcome = "accepted" if reason == "ok" else "rejected"
    duplicate = str(sequence != own_sequence).lower()
    if reason == "ambiguous_day":
        outcome, sequence = "unknown", ""
    return (
        f"0,1,deposit,7,{request_id},,,,,{amount},,{requested_day}\n",
        f"{row},{outcome},{reason},0,{sequence},{duplicate},900,{day}\n",
    )


def accepts_deposit_result(request, result):
    deposits = [(deposit, ("ok", deposit[3], deposit[2])) for deposit in DEPOSITS]
    deposits.append((request, result))
    lines = [format_deposit(row, *deposit) for row, deposit in enumerate(deposits, 1)]
    with tempfile.TemporaryDirectory() as path:
        results = "".join(result_line for _, result_line in lines)
        Path(path, "load-results.csv").write_text(RESULT_HEADER + results)
        Path(path, "retry-results.csv").write_text(RESULT_HEADER)
        days = TradingDays(Path(path))
    try:
        attempts = [parse_attempt(row, *pair) for row, pair in enumerate(lines, 1)]
        check_account(7, attempts, [], days)
    except Violation:
        return False
    return True


def insert_load_row(request, result):
    """Returns the load files with one more row, in time order. `result` has no row number."""
    requests = CORRECT_RECORD["load-requests.csv"].splitlines(keepends=True)[1:]
    requests = sorted([*requests, request], key=lambda line: int(line.partition(",")[0]))
    lines = CORRECT_RECORD["load-results.csv"].splitlines(keepends=True)[1:]
    results = [line.partition(",")[2] for line in lines]
    results.insert(requests.index(request), result)
    return {
        "load-requests.csv": REQUEST_HEADER + "".join(requests),
        "load-results.csv": RESULT_HEADER
        + "".join(f"{row},{line}" for row, line in enumerate(results, 1)),
    }


def check_files(files):
    with tempfile.TemporaryDirectory() as path, contextlib.redirect_stdout(io.StringIO()):
        directory = Path(path)
        for name, content in files.items():
            (directory / name).write_text(content)
        return find_violations(directory, directory / "faults.csv", shard_count=2)


class CheckTest(unittest.TestCase):
    def assert_violation(self, changed_files, expected_prefix):
        violations = check_files(CORRECT_RECORD | changed_files)
        self.assertEqual([expected_prefix], [text.split(":")[0] for text in violations[:1]])

    def test_accepts_correct_record(self):
        self.assertEqual([], check_files(CORRECT_RECORD))

    def test_rejects_each_corruption(self):
        for name, (file, correct, corrupt, expected_prefix) in CORRUPTIONS.items():
            with self.subTest(name):
                content = CORRECT_RECORD[file].replace(correct, corrupt, 1)
                self.assert_violation({file: content}, expected_prefix)

    def test_accepts_only_the_correct_results_around_a_close(self):
        reasons = ("ok", "id_conflict", "day_closed", "ambiguous_day")
        for request, expected in RESULTS_AROUND_CLOSE.items():
            with self.subTest(request):
                sequences = [deposit[3] for deposit in (*DEPOSITS, request)]
                results = itertools.product(reasons, sequences, (1, 2))
                accepted = {result for result in results if accepts_deposit_result(request, result)}
                self.assertEqual(expected, accepted)

    def test_accepts_day_change_only_while_concurrent(self):
        # Day 1 executes a row sent at 21000000. Day 2 answers the equal request at 22000900.
        for time_us, latency_us, expected in (
            (20999000, 999, ["P2"]),
            (20999000, 1000, []),
            (22000900, 900, []),
            (22000901, 900, ["P2"]),
        ):
            with self.subTest(time_us=time_us, latency_us=latency_us):
                files = insert_load_row(
                    f"{time_us},2,order,7,A,X,buy,10,10,,,-1\n",
                    f"unknown,day_changed,0,,false,{latency_us},-2\n",
                )
                violations = check_files(CORRECT_RECORD | files)
                self.assertEqual(expected, [text.split(":")[0] for text in violations])

    def test_accepts_ambiguous_day_only_after_its_original_was_sent(self):
        for original_time_us, is_accepted in ((900, True), (901, False)):
            with self.subTest(original_time_us):
                request, result = format_deposit(1, ("A", 1, 1, 10), ("ok", 10, 1))
                original = parse_attempt(1, request, result)._replace(time_us=original_time_us)
                request, result = format_deposit(2, ("A", 1, "", 50), ("ambiguous_day", 50, 1))
                attempts = [original, parse_attempt(2, request, result)]
                days = types.SimpleNamespace(get_possible_days=lambda _: (1, 1))
                with contextlib.nullcontext() if is_accepted else self.assertRaises(Violation):
                    check_account(7, attempts, [], days)

    def test_retries_an_unknown_row_with_its_assumed_day_and_then_dated(self):
        with tempfile.TemporaryDirectory() as path:
            for name in ("load-requests.csv", "load-results.csv"):
                Path(path, name).write_text(CORRECT_RECORD[name])
            write_retries(Path(path))
            self.assertEqual(
                REQUEST_HEADER + "0,2,cancel,7,C,,,,,,A,-1\n20,2,cancel,7,C,,,,,,A,1\n",
                Path(path, "retry-requests.csv").read_text(),
            )

    def test_rejects_lossy_node_that_stays_admitted(self):
        samples = CORRECT_RECORD["status.jsonl"].replace('"host": "a"', '"host": "b"')
        self.assert_violation({"status.jsonl": samples}, "P8")

    def test_rejects_each_empty_file(self):
        for file in CORRECT_RECORD.keys() - {"start-time", "faults.csv"}:
            with self.subTest(file):
                self.assert_violation({file: ""}, "record")

    def test_rejects_record_without_rows(self):
        files = {"load-requests.csv": REQUEST_HEADER, "load-results.csv": RESULT_HEADER}
        self.assert_violation(files, "record")
