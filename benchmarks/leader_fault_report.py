"""Summarizes a run of run-leader-faults. Reads its sorted logs from stdin."""

import csv
import re
import sys
from datetime import datetime


def read_faults(lines):
    """Returns each fault's description, with the milliseconds until each later view began."""
    faults = [("before the first fault", {})]
    seen_views = set()
    fault_time = None
    for line in lines:
        match = re.search(r"^(\S+)Z .*?(?:FAULT (.*)|Active in view (\d+))", line)
        if not match:
            continue
        time = datetime.fromisoformat(match[1])
        fault_time = fault_time or time
        if match[2]:
            fault_time = time
            faults.append((match[2], {}))
        elif match[3] not in seen_views:
            seen_views.add(match[3])
            faults[-1][1][match[3]] = round((time - fault_time).total_seconds() * 1000)
    return faults


def main():
    for description, delays_ms in read_faults(sys.stdin):
        print(f"{description}: new views after {list(delays_ms.values())} ms")
    with open(sys.argv[1], newline="") as file:
        rows = list(csv.DictReader(file))
    for column in ("p50", "p99", "max"):
        print(f"{column}_ms:", *(f"{float(row[column + '_us']) / 1000:.1f}" for row in rows))


main()
