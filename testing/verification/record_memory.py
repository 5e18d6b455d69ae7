#!/usr/bin/env python3
"""Prints the peak resident memory of this machine's nodes once a second, until it is stopped."""

import argparse
import json
import re
import time
from pathlib import Path

SAMPLE_INTERVAL_SECONDS = 1


def read_sample(pid_file):
    """Returns None unless the node of `pid_file` is running."""
    try:
        process_directory = Path("/proc", pid_file.read_text().split()[0])
        arguments = (process_directory / "cmdline").read_text().split("\0")
        peak = re.search(r"VmHWM:\s+(\d+) kB", (process_directory / "status").read_text())
    except (OSError, IndexError):
        return None
    name = pid_file.name.split(".")[0]  # A moved node's file is NAME.gN.pid.
    if peak is None or name not in arguments:
        return None
    return {"time": time.time(), "name": name, "peak_bytes": int(peak[1]) * 1024}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_directory", type=Path)
    arguments = parser.parse_args()
    while True:
        for pid_file in arguments.cluster_directory.glob("run/*.pid"):
            if sample := read_sample(pid_file):
                print(json.dumps(sample), flush=True)
        time.sleep(SAMPLE_INTERVAL_SECONDS)


if __name__ == "__main__":
    main()
