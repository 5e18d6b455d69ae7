"""Reads the files of a record directory; README.md lists them."""

import json
from typing import NamedTuple

REQUEST_HEADER = (
    "time_us,gateway,type,account,id,symbol,side,quantity,price,amount,order_id,trading_day\n"
)
LOAD = "load"
RETRY = "retry"


class Violation(Exception):
    """The record contradicts a promise. The message starts with the promise's name."""


class Attempt(NamedTuple):
    """One row of a request file with its result. `sequence` is None unless it was decided.

    `day` is 0 for an undated row.
    """

    row: int
    time_us: int
    gateway: str
    account: int
    request_id: str
    request_type: str
    values: str
    outcome: str
    reason: str
    sequence: int | None
    is_duplicate: bool
    latency_us: int
    day: int
    phase: str

    def get_content(self):
        return self.request_id, self.request_type, self.values


def get_request_path(directory, phase):
    return directory / f"{phase}-requests.csv"


def get_result_path(directory, phase):
    return directory / f"{phase}-results.csv"


def read_rows(directory, phase):
    """Yields (row number, request line, result line)."""
    with (
        get_request_path(directory, phase).open() as requests,
        get_result_path(directory, phase).open() as results,
    ):
        next(requests, None)
        next(results, None)
        row = 0
        for row, request in enumerate(requests, 1):
            yield row, request, next(results, "")
        if row == 0 or next(results, None):
            raise Violation(f"record: phase {phase} has no requests or over {row} results")


def parse_attempt(row, request, result, phase=LOAD):
    if not result.startswith(f"{row},"):
        raise Violation(f"record: row {row} has the result {result!r}")
    time_us, gateway, request_type, account, request_id, rest = request.split(",", 5)
    values, _, requested_day_text = rest.rstrip().rpartition(",")
    _, outcome, reason, _, sequence, duplicate, latency_us, day_text = result.rstrip().split(",")
    if bool(sequence) != (outcome in ("accepted", "rejected")):
        raise Violation(f"record: outcome and sequence contradict each other in {result!r}")
    if reason in ("day_expired", "day_not_started"):
        raise Violation(f"P5: a request of the current date has the result {result!r}")
    if (outcome == "accepted") != (reason == "ok"):
        raise Violation(f"record: outcome and reason contradict each other in {result!r}")
    requested_day, day = int(requested_day_text or 0), int(day_text or 0)
    if day != requested_day:
        raise Violation(f"P2: a request of trading day {requested_day} has the result {result!r}")
    return Attempt(
        row,
        int(time_us),
        gateway,
        int(account),
        request_id,
        request_type,
        values,
        outcome,
        reason,
        int(sequence) if sequence else None,
        duplicate == "true",
        int(latency_us),
        day,
        phase,
    )


def read_attempts(directory, phase):
    return (parse_attempt(*row, phase) for row in read_rows(directory, phase))


def read_samples(path):
    samples = [json.loads(line) for line in path.read_text().splitlines()]
    if not samples:
        raise Violation(f"record: {path.name} has no samples")
    return samples
