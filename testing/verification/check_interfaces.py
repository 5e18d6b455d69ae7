#!/usr/bin/env python3
"""Runs a local cluster with faults, records all interfaces, and checks the record.

The exit code is 1 after a violation.
"""

import argparse
import collections
import signal
import sys
from pathlib import Path

from check import print_result
from interfaces.checking.coverage import check_coverage, count_cases
from interfaces.checking.promises import check_promises
from interfaces.observations import read_record
from interfaces.recording.cluster import get_output, run_launcher
from interfaces.recording.scenario import Scenario
from record_files import Violation


def check_directory(directory: Path) -> list[str]:
    """Writes all violations to a file, and returns the first of each kind."""
    original, restored = read_record(directory / "original"), read_record(directory / "restored")
    for case, count in sorted((count_cases(original) + count_cases(restored)).items()):
        print(f"{count:>12,} {case}")
    violations = [*check_promises(original, restored), *check_coverage(original, restored)]
    (directory / "violations.txt").write_text("".join(f"{text}\n" for text in violations))
    by_kind = collections.defaultdict(list)
    for text in violations:
        by_kind[text.partition(":")[0]].append(text)
    return [f"{texts[0]} (1 of {len(texts)})" for texts in by_kind.values()]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record_directory", type=Path)
    parser.add_argument("--seed", type=int, help="without it, an existing record is checked")
    parser.add_argument("--base-port", type=int, default=9500, help="the first of 100 free ports")
    parser.add_argument(
        "--faketime-library",
        type=Path,
        default=next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None),
        help="libfaketimeMT.so.1; by default that of the Debian package libfaketime",
    )
    arguments = parser.parse_args()
    if arguments.record_directory.exists() != (arguments.seed is None):
        parser.error("record_directory must be new with --seed, and must exist without it")
    library = arguments.faketime_library
    if arguments.seed is not None and not (library and library.is_file()):
        parser.error("install libfaketime, or pass its path as --faketime-library")
    return arguments


def record_and_check(arguments: argparse.Namespace) -> list[str]:
    directory = arguments.record_directory.resolve()
    library = arguments.faketime_library.resolve()
    scenario = Scenario(directory, arguments.seed, arguments.base_port, library)
    try:
        get_output(run_launcher("--version"))  # Builds the jars, without a timeout.
        scenario.record_clusters()
    except Violation as violation:
        return [str(violation)]
    violations = check_directory(directory)
    if not violations:
        scenario.delete_data()
    return violations


def main() -> int:
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the nodes are stopped.
    arguments = parse_arguments()
    if arguments.seed is None:
        return print_result(check_directory(arguments.record_directory))
    return print_result(record_and_check(arguments))


if __name__ == "__main__":
    sys.exit(main())
