"""Measures delay, refusals, ejections and recovery per fault, and checks P5, P6, P8 and P9."""

import bisect
import collections
import csv
import dataclasses
import math

from record_files import LOAD, read_attempts

# The longest permitted delay for each expectation; None permits refusals.
MAX_DELAY_SECONDS = {
    "no_pause": 0.1,
    "failover": 1.0,
    "loss_ejection": 1.0,
    "replacement": 1.0,
    "recovery": None,
    "refusals": None,
    "outage": None,
}
MAX_SECONDS_UNTIL_REFUSAL = 1.0
# The uncertainty of the start and end times in the fault file.
TIME_MARGIN_SECONDS = 1.5
TABLE_HEADER = (
    "| Fault | Longest delay (ms) | Refused | Unknown | Ejected | All active after (s) |\n"
    "|---|--:|--:|--:|---|--:|"
)


@dataclasses.dataclass
class Fault:
    """A fault, and the observations from its start until the start of the next one."""

    name: str
    start_time: float
    end_time: float
    expectation: str
    host: str
    max_delay_seconds: float = 0
    answers_during_fault: int = 0
    low_disk_cancel_count: int = 0
    first_unknown_time: float = math.inf
    first_refusal_time: float = math.inf
    recovery_seconds: float = math.inf
    final_hosts_by_name: dict = dataclasses.field(default_factory=dict)
    outcomes: collections.Counter = dataclasses.field(default_factory=collections.Counter)
    ejections: set = dataclasses.field(default_factory=set)

    def add_attempt(self, send_time, attempt):
        self.outcomes[attempt.outcome] += 1
        delay = attempt.latency_us / 1e6
        if attempt.sequence is not None:
            self.max_delay_seconds = max(self.max_delay_seconds, delay)
            self.answers_during_fault += (
                send_time > self.start_time + TIME_MARGIN_SECONDS
                and send_time + delay < self.end_time - TIME_MARGIN_SECONDS
            )
        elif attempt.outcome == "unknown":
            self.first_unknown_time = min(self.first_unknown_time, send_time)
        else:
            self.first_refusal_time = min(self.first_refusal_time, send_time + delay)
            self.low_disk_cancel_count += (
                attempt.reason == "low_disk" and attempt.request_type == "cancel"
            )

    def add_sample(self, sample, previous_sequence):
        """A node has recovered if it is active and has applied `previous_sequence`."""
        self.final_hosts_by_name = {node["name"]: node["host"] for node in sample["nodes"]}
        for node in sample["nodes"]:
            if node["ejection_cause"]:
                self.ejections.add((node["ejection_cause"], node["name"]))
        if any(
            node["state"] != "active" or node["applied"] < previous_sequence
            for node in sample["nodes"]
        ):
            self.recovery_seconds = math.inf
        elif sample["time"] >= self.end_time:
            self.recovery_seconds = min(self.recovery_seconds, sample["time"] - self.end_time)

    def find_violations(self):
        max_delay = MAX_DELAY_SECONDS[self.expectation]
        undecided_count = self.outcomes["refused"] + self.outcomes["unknown"]
        if not self.outcomes:
            yield "record: no request was sent"
        if max_delay and (undecided_count or self.max_delay_seconds > max_delay):
            promise = "P6" if self.expectation == "no_pause" else "P5"
            yield f"{promise}: delay {self.max_delay_seconds:.3f} s, {undecided_count} undecided"
        if self.expectation == "outage" and self.answers_during_fault:
            yield f"P1: {self.answers_during_fault} decisions without a majority"
        yield from self._find_refusal_violations()
        if self.expectation == "loss_ejection":
            yield from self._find_loss_violations()
        yield from self._find_membership_violations()

    def _find_refusal_violations(self):
        if self.expectation in ("refusals", "outage") and not self.outcomes["refused"]:
            yield "P5: no request was refused"
        refusal_seconds = self.first_refusal_time - self.first_unknown_time
        if self.expectation == "outage" and refusal_seconds > MAX_SECONDS_UNTIL_REFUSAL:
            yield f"P5: the first refusal came after {refusal_seconds:.3f} s"
        if self.low_disk_cancel_count:
            yield f"disk: {self.low_disk_cancel_count} cancels were refused as low_disk"

    def _find_loss_violations(self):
        ejected = {name for cause, name in self.ejections if cause.endswith("_loss")}
        expected = {name for name, host in self.final_hosts_by_name.items() if host == self.host}
        if not ejected or ejected != expected:
            yield f"P8: the nodes ejected for loss are {sorted(ejected)}, not {sorted(expected)}"

    def _find_membership_violations(self):
        if self.expectation == "replacement" and self.host in self.final_hosts_by_name.values():
            yield f"replacement: a slot is still on {self.host}"
        if self.recovery_seconds == math.inf:
            yield "P9: not all nodes were active before the next fault"

    def format_row(self):
        names_by_cause = collections.defaultdict(list)
        for cause, name in sorted(self.ejections):
            names_by_cause[cause].append(name)
        ejected = "; ".join(f"{key}: {', '.join(names)}" for key, names in names_by_cause.items())
        return (
            f"| {self.name} | {self.max_delay_seconds * 1000:.0f} | {self.outcomes['refused']:,}"
            f" | {self.outcomes['unknown']:,} | {ejected} | {self.recovery_seconds:.1f} |"
        )


def read_faults(path):
    with path.open() as file:
        faults = [
            Fault(
                row["name"],
                float(row["start_time"]),
                float(row["end_time"]),
                row["expectation"],
                row["host"],
            )
            for row in csv.DictReader(file)
        ]
    if not faults:
        raise ValueError(f"the fault file {path} has no rows")
    return sorted(faults, key=lambda fault: fault.start_time)


def measure_faults(directory, fault_file, status_samples):
    faults = read_faults(fault_file)
    window_starts = [fault.start_time - TIME_MARGIN_SECONDS for fault in faults]
    load_start_time = float((directory / "start-time").read_text())
    for attempt in read_attempts(directory, LOAD):
        send_time = load_start_time + attempt.time_us / 1e6
        if started_count := bisect.bisect(window_starts, send_time):
            faults[started_count - 1].add_attempt(send_time, attempt)
    previous_sequence = 0
    for sample in status_samples:
        if started_count := bisect.bisect(window_starts, sample["time"] - TIME_MARGIN_SECONDS):
            faults[started_count - 1].add_sample(sample, previous_sequence)
        previous_sequence = max(node["applied"] for node in sample["nodes"])
    return faults
