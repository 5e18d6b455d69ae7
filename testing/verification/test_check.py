"""Shows that the checker accepts a correct record, and rejects each corruption of it."""

import contextlib
import io
import itertools
import json
import math
import tempfile
import unittest
from pathlib import Path

from check import find_violations
from decisions import check_account
from record import write_retries
from record_files import REQUEST_HEADER, Violation, parse_attempt

DAY = 20270110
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
    partition = {"trading_day": DAY, "end_of_day_sequence": 75 if time > 1025 else 0}
    return json.dumps({"time": time, "nodes": [healthy, faulty], "partitions": [partition]}) + "\n"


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
    + "22000000,1,order,7,I,X,buy,10,10,,,\n",
    "load-results.csv": RESULT_HEADER
    + "1,accepted,ok,0,10,false,900,0\n"
    + "2,accepted,ok,0,20,false,900,0\n"
    + "3,rejected,insufficient_funds,0,30,false,900,0\n"
    + "4,accepted,ok,0,20,true,900,0\n"
    + "5,rejected,id_conflict,0,40,false,900,0\n"
    + "6,accepted,ok,0,50,false,901,0\n"
    + "7,unknown,timeout,0,,false,3000000,0\n"
    + "8,refused,unavailable,0,,false,5,0\n"
    + "9,refused,unavailable,0,,false,6,0\n"
    + "10,accepted,ok,0,70,false,902,0\n"
    + "11,accepted,ok,0,80,false,900,0\n",
    "retry-requests.csv": REQUEST_HEADER
    + "0,2,cancel,7,C,,,,,,A,\n"
    + "1,2,deposit,9,F,,,,,5,,\n"
    + "2,2,deposit,8,E,,,,,1,,\n",
    "retry-results.csv": RESULT_HEADER
    + "1,accepted,ok,0,60,true,900,0\n"
    + "2,accepted,ok,0,90,false,900,0\n"
    + "3,accepted,ok,0,50,true,900,0\n",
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
    "undated ID reused": ("load-requests.csv", "7,I,X,buy,10,", "7,A,X,buy,6,", "P2"),
    "retry executed again": ("load-results.csv", "20,true", "35,false", "P2"),
    "retry renumbered": ("load-results.csv", "20,true", "21,true", "P2"),
    "conflict accepted": ("load-results.csv", "rejected,id_conflict", "accepted,ok", "P2"),
    "decision lost": (
        "retry-results.csv",
        "accepted,ok,0,50,true",
        "accepted,ok,0,95,false",
        "P2",
    ),
    "refused but applied": ("retry-results.csv", "90,false", "65,true", "refusal"),
    "decision withheld": ("load-results.csv", "unknown,timeout", "unknown,day_expired", "P5"),
    "gateway order": ("load-results.csv", "0,10,false", "0,25,false", "P4"),
    "real-time order": ("load-results.csv", "0,50,false", "0,5,false", "P1"),
    "shared sequence": ("load-results.csv", "0,30,false", "0,20,false", "P7"),
    "wrong exposure": ("accounts.jsonl", '"60.0"', '"0.0"', "P5"),
    "diverged digest": ("status.jsonl", '"bb"', '"bc"', "P3"),
    "ejected as diverged": ("status.jsonl", "inbound_loss", "digest_mismatch", "P3"),
    "result with another date": ("load-results.csv", "3000000,0", f"3000000,{DAY}", "P2"),
    "early expiry": ("status.jsonl", '_sequence": 75', '_sequence": 85', "P5"),
    "two dates": ("status.jsonl", str(DAY), str(DAY + 1), "record"),
    "missing result": ("load-results.csv", "11,accepted,ok,0,80,false,900,0\n", "", "record"),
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


# (ID, amount, date, sequence) of accepted deposits:
DEPOSITS = [("A", 1, DAY, 10), ("B", 1, "", 20), ("B", 2, DAY, 30)]

# (ID, amount, date) of one more deposit at sequence number 50: its only correct reason and sequence.
RESULTS_BY_KEY = {
    ("A", 1, DAY): ("ok", 10),
    ("A", 1, ""): ("ok", 10),
    ("A", 9, DAY): ("id_conflict", 50),
    ("A", 9, ""): ("id_conflict", 50),
    ("B", 1, ""): ("ok", 20),
    ("B", 1, DAY): ("id_conflict", 50),
    ("B", 2, ""): ("id_conflict", 50),
    ("B", 2, DAY): ("ok", 30),
    ("C", 1, ""): ("ok", 50),
    ("C", 1, DAY): ("ok", 50),
}


def create_deposit(row, request, result):
    request_id, amount, day, own_sequence = request
    reason, sequence = result
    outcome = "accepted" if reason == "ok" else "rejected"
    duplicate = str(sequence != own_sequence).lower()
    return parse_attempt(
        row,
        f"0,1,deposit,7,{request_id},,,,,{amount},,{day}\n",
        f"{row},{outcome},{reason},0,{sequence},{duplicate},900,{day or 0}\n",
    )


def accepts_deposit_result(request, result):
    deposits = [(deposit, ("ok", deposit[3])) for deposit in DEPOSITS]
    deposits.append(((*request, 50), result))
    attempts = [create_deposit(row, *deposit) for row, deposit in enumerate(deposits, 1)]
    try:
        check_account(7, attempts, [], math.inf)
    except Violation:
        return False
    return True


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

    def test_accepts_only_the_correct_result_of_each_key(self):
        for request, expected in RESULTS_BY_KEY.items():
            with self.subTest(request):
                results = itertools.product(("ok", "id_conflict", "day_closed"), (10, 20, 30, 50))
                accepted = {result for result in results if accepts_deposit_result(request, result)}
                self.assertEqual({expected}, accepted)

    def test_retries_an_unknown_row_unchanged(self):
        with tempfile.TemporaryDirectory() as path:
            for name in ("load-requests.csv", "load-results.csv"):
                Path(path, name).write_text(CORRECT_RECORD[name])
            write_retries(Path(path))
            self.assertEqual(
                REQUEST_HEADER + "0,2,cancel,7,C,,,,,,A,\n",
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
