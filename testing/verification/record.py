#!/usr/bin/env python3
"""Replays a request file on a new one-partition cluster, and records what clients observe."""

import argparse
import json
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from generate import ACCOUNT_COUNT, draw_skewed
from record_files import (
    LOAD,
    REQUEST_HEADER,
    RETRY,
    get_request_path,
    get_result_path,
    parse_attempt,
    read_rows,
)

LAUNCHER = Path(__file__).resolve().parents[2] / "orderpipe"
SAMPLE_INTERVAL_SECONDS = 0.2
RETRY_ROW_INTERVAL = 23
RETRY_INTERVAL_US = 20


def append_sample(output, arguments):
    """Appends the command's JSON output, if any, with the time at which the command ended."""
    process = subprocess.run([LAUNCHER, *arguments, "--json"], capture_output=True, check=False)
    if process.stdout:
        sample = json.loads(process.stdout) | {"time": time.time()}
        print(json.dumps(sample), file=output, flush=True)


def sample_until(stop_event, path, create_arguments):
    with path.open("w") as output:
        while not stop_event.wait(SAMPLE_INTERVAL_SECONDS):
            append_sample(output, create_arguments())
        append_sample(output, create_arguments())


def create_account_query(cluster):
    account = draw_skewed(random.getrandbits(32), ACCOUNT_COUNT)
    return ["account", cluster, str(account), "--timeout", "3"]


def start_replay(cluster, directory, phase, timeout_seconds):
    files = [get_request_path(directory, phase), "--output", get_result_path(directory, phase)]
    command = [LAUNCHER, "replay", cluster, *files, "--timeout", str(timeout_seconds)]
    return subprocess.Popen(command)


def record_load(cluster, directory, timeout_seconds):
    """The arrival of the first results approximates the wall-clock time of time_us = 0."""
    results = get_result_path(directory, LOAD)
    with start_replay(cluster, directory, LOAD, timeout_seconds) as process:
        while process.poll() is None and count_initial_lines(results) < 2:
            time.sleep(0.005)
        (directory / "start-time").write_text(f"{time.time()}\n")


def count_initial_lines(path):
    if not path.exists():
        return 0
    with path.open() as file:
        return file.read(1024).count("\n")


def write_retries(directory):
    """Repeats every unknown row, and a sample of the others, through another gateway."""
    attempts = (
        parse_attempt(row, request, result)
        for row, request, result in read_rows(directory, LOAD)
        if row % RETRY_ROW_INTERVAL == 0 or ",unknown," in result
    )
    with get_request_path(directory, RETRY).open("w") as output:
        output.write(REQUEST_HEADER)
        for index, attempt in enumerate(attempts):
            gateway = int(attempt.gateway) - 1 or 2
            output.write(
                f"{index * RETRY_INTERVAL_US},{gateway},{attempt.request_type},{attempt.account},"
                f"{attempt.request_id},{attempt.values},{attempt.day or ''}\n"
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_directory", type=Path)
    parser.add_argument("request_file", type=Path, help="the output of generate.py")
    parser.add_argument("record_directory", type=Path, help="must not exist")
    parser.add_argument("--timeout", type=int, default=3, help="seconds until a row is unknown")
    arguments = parser.parse_args()
    cluster, directory = arguments.cluster_directory, arguments.record_directory
    directory.mkdir(parents=True)
    get_request_path(directory, LOAD).symlink_to(arguments.request_file.resolve())
    queries = {
        "status.jsonl": lambda: ["status", cluster],
        "accounts.jsonl": lambda: create_account_query(cluster),
    }
    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        samplers = [
            executor.submit(sample_until, stop_event, directory / name, query)
            for name, query in queries.items()
        ]
        try:
            record_load(cluster, directory, arguments.timeout)
            write_retries(directory)
            start_replay(cluster, directory, RETRY, timeout_seconds=60).wait()
        finally:
            stop_event.set()
        for sampler in samplers:
            sampler.result()


if __name__ == "__main__":
    main()
