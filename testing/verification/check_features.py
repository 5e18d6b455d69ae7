#!/usr/bin/env python3
"""Uses one feature under load and faults, records all interfaces, and checks the record.

Recording needs root, iproute2 and nftables. The exit code is 1 after a violation.
"""

import argparse
import collections
import os
import shutil
import subprocess
import sys
from pathlib import Path

from check import print_result
from emulation.network import create_network
from emulation.processes import run_command
from features.promises import Checker, read_record
from features.recorder import Recorder
from features.scenarios import SCENARIOS
from record import LAUNCHER
from record_files import Violation

NAMESPACE_VARIABLE = "ORDERPIPE_EMULATION_NAMESPACE"
# The FIX and HTTP clients run in this process, and reach the gateways from the switch.
CLIENT_NETWORK = "192.0.2.100/24"
# The shell is process 1 of a new PID namespace: it reaps orphans, and all processes end with it.
ISOLATION = "unshare --net --mount --pid --fork --kill-child --mount-proc sh -c".split()


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record_directory", type=lambda text: Path(text).resolve())
    parser.add_argument("--scenario", choices=SCENARIOS, help="without it, a record is checked")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=int, default=400_000, help="of bench, in requests/s")
    parser.add_argument("--traffic", help="of bench; by default the scenario's")
    parser.add_argument("--seconds", type=int, help="of load; by default the scenario's")
    parser.add_argument("--dedicated", action="store_true", help="gives a server 1/4 of the cores")
    parser.add_argument("--record-only", action="store_true", help="omits the check")
    parser.add_argument("--launcher", type=Path, default=LAUNCHER, help="of the build to test")
    options = parser.parse_args()
    if options.record_directory.exists() != (options.scenario is None):
        parser.error("record_directory must be new with --scenario, and must exist without it")
    return options


def record_scenario(options):
    """Runs as the only client of the namespaces of ISOLATION."""
    # Process IDs repeat between namespaces, and the JVM names these files by them.
    run_command("mount", "--mkdir", "-t", "tmpfs", "none", "/tmp/hsperfdata_root")
    create_network()
    run_command("ip", "link", "set", "lo", "up")
    run_command("ip", "address", "add", CLIENT_NETWORK, "dev", "switch")
    options.record_directory.mkdir(parents=True)
    os.environ["ORDERPIPE_NODE_OPTIONS"] = f"-XX:MaxRAM={16 if options.dedicated else 8}g"
    scenario, recorder = SCENARIOS[options.scenario], Recorder(options)
    options.traffic = options.traffic or scenario.traffic
    options.seconds = options.seconds or scenario.load_seconds
    try:
        recorder.start_cluster(scenario.boundary_delay_seconds)
        if scenario.prepare:
            scenario.prepare(recorder)
        recorder.run_load(scenario.inject_faults)
    except Violation as violation:
        return print_result([str(violation)])
    finally:
        recorder.save_record()
    return 0


def check_directory(directory):
    """Writes all violations to a file, and returns the first of each kind."""
    checker = Checker(read_record(directory))
    violations = checker.check_record()
    (directory / "violations.txt").write_text("".join(f"{text}\n" for text in violations))
    print(*(f"{count:>10,} {case}" for case, count in sorted(checker.counts.items())), sep="\n")
    print(*checker.record["bench"][-5:-1], sep="\n")
    by_kind = collections.defaultdict(list)
    for text in violations:
        by_kind[text.partition(":")[0]].append(text)
    return [f"{texts[0][:900]} (1 of {len(texts)})" for texts in by_kind.values()]


def main():
    options = parse_arguments()
    if NAMESPACE_VARIABLE in os.environ:
        return record_scenario(options)
    if options.scenario:
        run_command(options.launcher, "--version")  # Builds the jars while there is a network.
        command = [*ISOLATION, '"$@"; exit $?', "sh", sys.executable, *sys.argv]
        exit_code = subprocess.call(command, env=os.environ | {NAMESPACE_VARIABLE: "1"})
        for name in ("machines", "next-build"):
            shutil.rmtree(options.record_directory / name, ignore_errors=True)
        if exit_code or options.record_only:
            return exit_code
    return print_result(check_directory(options.record_directory))


if __name__ == "__main__":
    sys.exit(main())
