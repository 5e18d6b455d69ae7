#!/usr/bin/env python3
"""Checks the output of record.py against the promises. The exit code is 1 after a violation."""

import argparse
import collections
import functools
import gc
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from availability import TABLE_HEADER, measure_faults
from decisions import check_shard, find_expiry_sequence
from digests import check_digests
from ordering import check_order
from record_files import Violation, read_samples


def check_answers(executor, directory, expiry_sequence, shard_count):
    order_check = executor.submit(check_order, directory)
    check = functools.partial(check_shard, directory, expiry_sequence, shard_count)
    shard_counts = executor.map(check, range(shard_count))
    unknown_row_count = order_check.result()
    counts = sum(shard_counts, collections.Counter())
    for key, count in sorted(counts.items()):
        print(f"{count:>12,} {' '.join(key)}")
    print(f"{unknown_row_count:>12,} unknown rows applied in order")
    print(f"{len(read_samples(directory / 'accounts.jsonl')):>12,} account samples")


def find_violations(directory, fault_file, shard_count):
    """Prints the figures, and returns the first safety violation and all those of availability."""
    violations = []
    measurement = None
    # Order and availability take one process each. The rows hold no reference cycles to collect.
    with ProcessPoolExecutor(shard_count + 2, initializer=gc.disable) as executor:
        try:
            samples = read_samples(directory / "status.jsonl")
            if fault_file:
                measurement = executor.submit(measure_faults, directory, fault_file, samples)
            check_answers(executor, directory, find_expiry_sequence(samples), shard_count)
            print(f"{check_digests(samples):>12,} digests compared")
        except Violation as violation:
            violations.append(str(violation))
    if measurement and not isinstance(measurement.exception(), Violation):
        print(TABLE_HEADER)
        for fault in measurement.result():
            print(fault.format_row())
            violations += [f"{text} ({fault.name})" for text in fault.find_violations()]
    return violations


def print_result(violations):
    """Returns the exit code."""
    for violation in violations:
        print(f"violation of {violation}")
    print(f"verdict={'fail' if violations else 'pass'}")
    return 1 if violations else 0


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record_directory", type=Path)
    parser.add_argument("--faults", type=Path, help="a CSV file of the injected faults")
    arguments = parser.parse_args()
    violations = find_violations(arguments.record_directory, arguments.faults, os.cpu_count())
    return print_result(violations)


if __name__ == "__main__":
    sys.exit(main())
