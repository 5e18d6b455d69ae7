"""Relates the clients' times to the sequence numbers of each partition."""

import bisect
import heapq
import itertools
import math
from datetime import datetime, timezone

from interfaces.checking.partition_model import PartitionModel
from interfaces.observations import Command, DateChange, Reading, Record, Submission
from interfaces.settings import PARTITIONS
from record_files import Violation
from request_fields import Fields


def get_row_time(row: Fields) -> float:
    seconds, _, fraction = row["time"].removesuffix("Z").partition(".")
    time = datetime.fromisoformat(seconds).replace(tzinfo=timezone.utc)
    return time.timestamp() + float(f"0.{fraction}")


def map_accounts(record: Record) -> dict[int, int]:
    """Returns the partition of each account."""
    partitions: dict[int, int] = {}
    for row in (row for row in record.audit if "account" in row):
        if partitions.setdefault(row["account"], row["partition"]) != row["partition"]:
            raise Violation(f"P4: account {row['account']} has rows in two partitions")
    return partitions


class Timeline:
    """The part of a record that concerns one partition."""

    def __init__(self, record: Record, partition: int) -> None:
        partitions = map_accounts(record)
        self.partition = partition
        self.accounts = {account for account in partitions if partitions[account] == partition}
        self.rows = [row for row in record.audit if row["partition"] == partition]
        self._changes = record.date_changes
        if not self._changes:
            raise Violation("record: it has no date")
        markers = [
            {"type": "date_change", "sequence": change.sequences[partition]}
            for change in self._changes[1:]
        ]
        self.model_rows = list(heapq.merge(self.rows, markers, key=lambda row: row["sequence"]))
        # Observations of an account without any row are checked in the first partition.
        self.submissions = [
            submission
            for submission in record.submissions
            if partitions.get(submission.message.request.account, PARTITIONS[0]) == partition
        ]
        self.readings = [
            reading
            for reading in record.readings
            if partitions.get(reading.query.account, reading.query.partition) == partition
        ]
        decisions = [
            (submission.start_time, submission.end_time, submission.answer.sequence)
            for submission in self.submissions
            if submission.answer.sequence and not submission.answer.duplicate
        ]
        ends = sorted((end_time, sequence) for _, end_time, sequence in decisions)
        self._end_times = [end_time for end_time, _ in ends]
        self._lower_bounds = [0, *itertools.accumulate((sequence for _, sequence in ends), max)]
        decisions.sort()
        self._start_times = [start_time for start_time, _, _ in decisions]
        minimums = itertools.accumulate((sequence for _, _, sequence in reversed(decisions)), min)
        self._upper_bounds = [math.inf, *minimums][::-1]

    def create_model(self) -> PartitionModel:
        """Returns the state before `model_rows`."""
        openings = {change.day: self.get_bounds(change)[0] for change in self._changes}
        return PartitionModel(self.partition, self._changes, openings)

    def get_bounds(self, call: Submission | Reading | Command | DateChange) -> tuple[int, float]:
        """Returns the last sequence number answered before `call`, and the first sent after it."""
        return (
            self._lower_bounds[bisect.bisect_left(self._end_times, call.start_time)],
            self._upper_bounds[bisect.bisect_right(self._start_times, call.end_time)],
        )

    def is_during(self, row: Fields, call: Submission | Command | DateChange) -> bool:
        lower_bound, upper_bound = self.get_bounds(call)
        return bool(lower_bound < row["sequence"] < upper_bound)
