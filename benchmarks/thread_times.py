#!/usr/bin/env python3
"""Prints the CPU time of a starting machine's threads, in milliseconds for each second.

Usage: benchmarks/thread_times.py RUN_DIRECTORY SECONDS

A row begins with the total time on a core and in a run queue. Threads of one name are added up.
"""
import collections
import re
import sys
import time
from pathlib import Path

SAMPLES_PER_SECOND = 2
MIN_TOTAL_MS = 150


def read_threads(run_directory):
    """Yields each thread's ID, its row's name, and its run and wait milliseconds so far."""
    for pid_file in run_directory.glob("*.pid"):
        pid = "".join(pid_file.read_text().split()[:1])
        for thread in Path("/proc").glob(f"{pid or 0}/task/*"):
            try:
                name = (thread / "comm").read_text().strip()
                run_ns, wait_ns, _ = map(int, (thread / "schedstat").read_text().split())
            except (OSError, ValueError):
                continue
            name = "ZGC" if name.startswith("Z") else re.sub(r"[-#]?\d+$", "", name)
            yield thread.name, f"{pid_file.name[:5]} {name}", run_ns / 1e6, wait_ns / 1e6


def main(run_directory, seconds):
    start_time = time.time()
    previous_ms = collections.defaultdict(lambda: (0, 0))
    run_ms = collections.defaultdict(lambda: [0] * seconds)
    wait_ms = collections.Counter()
    for sample in range(seconds * SAMPLES_PER_SECOND):
        time.sleep(max(0, start_time + (sample + 1) / SAMPLES_PER_SECOND - time.time()))
        for thread_id, name, run, wait in read_threads(run_directory):
            for row in (name, "total"):
                run_ms[row][sample // SAMPLES_PER_SECOND] += run - previous_ms[thread_id][0]
                wait_ms[row] += wait - previous_ms[thread_id][1]
            previous_ms[thread_id] = run, wait
    for name, cells in sorted(run_ms.items()):
        if sum(cells) >= MIN_TOTAL_MS:
            print(f"{name:21} {sum(cells):5.0f}/{wait_ms[name]:5.0f} |", *(f"{ms:4.0f}" for ms in cells))


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(Path(sys.argv[1]), int(sys.argv[2]))
