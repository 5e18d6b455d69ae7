"""Summarizes a run of run-leader-faults. Reads its sorted logs from stdin.

Usage: leader_fault_report.py SERIES_CSV MEASUREMENT_START_UNIX_SECONDS
"""

import csv
import re
import sys
from dataclasses import dataclass, field
from datetime import datetime

EVENT_PATTERN = re.compile(
    r"^(?P<time>\S+)Z (?:FAULT (?P<fault>.*)|(?P<end>END)$"
    r"|.*Active in view (?P<view>\d+)|.*(?P<slow>This machine is slow))"
)


@dataclass
class Fault:
    """`start` and `end` are seconds since the start of the measurement."""

    description: str
    start: float
    end: float = 0
    view_delays_ms: list[int] = field(default_factory=list)
    slow_detection_delays_ms: list[int] = field(default_factory=list)


def read_faults(lines, measurement_start):
    faults = []
    seen_views = set()
    for event in filter(None, map(EVENT_PATTERN.search, lines)):
        time = datetime.fromisoformat(event["time"] + "+00:00").timestamp() - measurement_start
        if event["fault"]:
            faults.append(Fault(event["fault"], time))
        elif faults:
            delay_ms = round((time - faults[-1].start) * 1000)
            if event["end"]:
                faults[-1].end = time
            elif event["slow"]:
                faults[-1].slow_detection_delays_ms.append(delay_ms)
            elif event["view"] not in seen_views:
                faults[-1].view_delays_ms.append(delay_ms)
        seen_views.add(event["view"])
    return faults


def format_seconds(rows):
    """Returns each second's p99 and the longest delay, in milliseconds."""
    p99_text = ",".join(f"{int(row['p99_us']) / 1000:.1f}" for row in rows)
    max_ms = max((int(row["max_us"]) for row in rows), default=0) / 1000
    refused_count = sum(int(row["refused"]) for row in rows)
    return f"p99={p99_text} max={max_ms:.0f}" + (f" refused={refused_count}" if refused_count else "")


def main():
    with open(sys.argv[1], newline="") as file:
        rows = list(csv.DictReader(file))
    faults = read_faults(sys.stdin, int(sys.argv[2]))
    next_starts = [fault.start for fault in faults[1:]] + [len(rows)]
    for fault, next_start in zip(faults, next_starts, strict=True):
        print(
            f"{fault.description}: views={fault.view_delays_ms} slow={fault.slow_detection_delays_ms}",
            format_seconds(rows[int(fault.start) : int(fault.end)]),
            "then",
            format_seconds(rows[int(fault.end) : int(next_start)]),
        )


main()
