#!/usr/bin/env python3
"""Checks the output of record_memory.py against P10. The exit code is 1 after a violation."""

import argparse
import sys
from pathlib import Path

from check import print_result
from record_files import Violation, read_samples

MIB = 2**20
# The defaults in docs/reference/configuration.md, docs/operating/deployment.md and
# journal/request-index.md.
IDLE_NODE_MIB = 150
RING_MIB = 64
RECEIVE_WINDOW_MIB = 256
# An allowance for compiled code, garbage and transfer buffers, which the docs do not state.
JVM_GROWTH_MIB = 200
STATE_MIB = {"sequencer": 16, "order": 260, "risk": 0, "reply": 32}
# An open order takes up to 90 bytes, and about a quarter of generate.py's rows leave one.
BYTES_PER_REQUEST = {"order": 2.75, "risk": 90 / 4}


def get_limit_bytes(role, request_count):
    limit_mib = IDLE_NODE_MIB + JVM_GROWTH_MIB + RING_MIB + STATE_MIB[role]
    if role != "sequencer":
        limit_mib += RECEIVE_WINDOW_MIB
    return limit_mib * MIB + int(BYTES_PER_REQUEST.get(role, 0) * request_count)


def find_memory_violations(samples, request_count):
    """Prints each node's peak and limit."""
    violations = []
    for name in sorted({sample["name"] for sample in samples}):
        peak_bytes = max(sample["peak_bytes"] for sample in samples if sample["name"] == name)
        limit_bytes = get_limit_bytes(name.split("-")[0], request_count)
        text = f"{name} used {peak_bytes // MIB:,} MiB of {limit_bytes // MIB:,} MiB"
        print(text)
        if peak_bytes > limit_bytes:
            violations.append(f"P10: {text}")
    return violations


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("sample_file", type=Path)
    parser.add_argument("--requests", type=int, required=True, help="the number of rows sent")
    arguments = parser.parse_args()
    try:
        violations = find_memory_violations(read_samples(arguments.sample_file), arguments.requests)
    except Violation as violation:
        violations = [str(violation)]
    return print_result(violations)


if __name__ == "__main__":
    sys.exit(main())
