#!/usr/bin/env python3
"""Runs record.py under a fault schedule on emulated machines. It needs root."""

import argparse
import contextlib
import csv
import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from availability import TIME_MARGIN_SECONDS
from emulation.faults import OLD_DISK_AGE_SECONDS, FaultInjector, copy_data
from emulation.machine import Machine
from emulation.network import GATEWAYS, NAMES, create_network, get_address
from emulation.processes import run_command

NAMESPACE_VARIABLE = "ORDERPIPE_EMULATION_NAMESPACE"
SCRIPT_DIRECTORY = Path(__file__).resolve().parent
MEMBER_NAMES = ("A", "B", "C")
SPARE_NAMES = ("D", "E")
REFILL_DELAY_SECONDS = 12
START_TIMEOUT_SECONDS = 120
WARM_UP_SECONDS = 25


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("schedule", type=Path, help="short-gaps.csv, or draw_faults.py's output")
    parser.add_argument("request_file", type=Path, help="the output of generate.py")
    parser.add_argument("output_directory", type=Path, help="must not exist")
    parser.add_argument(
        "--cores-per-server", type=int, default=0, help="by default all machines share all cores"
    )
    parser.add_argument("--profile", choices=("shared", "dedicated"), default="shared")
    parser.add_argument(
        "--checkout", type=Path, default=SCRIPT_DIRECTORY.parents[1], help="the build to check"
    )
    return parser.parse_args()


def assign_cores(server_names, cores_per_server):
    """The gateways get the cores that remain."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) <= cores_per_server * len(server_names):
        sys.exit(f"error: {len(server_names)} servers leave none of {len(cores)} cores free")
    cores_by_name = {GATEWAYS: cores}
    for name in server_names:
        cores_by_name[name] = [cores.pop() for _ in range(cores_per_server)] or cores
    return cores_by_name


def wait_for_success(processes):
    for process in processes:
        if process.wait():
            raise subprocess.CalledProcessError(process.returncode, process.args)


def start_cluster(gateway, servers, profile):
    directory = gateway.cluster_directory
    options = ["--hosts", ",".join(map(get_address, MEMBER_NAMES))]
    if len(servers) > len(MEMBER_NAMES):
        options += ["--spares", ",".join(map(get_address, SPARE_NAMES))]
        options += ["--refill-delay", REFILL_DELAY_SECONDS]
    run_command(gateway.launcher, "init", directory, *options)
    path = directory / "cluster.toml"
    path.write_text(path.read_text().replace("[tuning]", f'[tuning]\nprofile = "{profile}"'))
    for server in servers:
        server.install_configuration(directory)
    members = [server for server in servers if server.name in MEMBER_NAMES]
    wait_for_success([each.start_command("format", "--host", each.address) for each in members])
    wait_for_success([server.start_nodes() for server in servers])
    time.sleep(WARM_UP_SECONDS if profile == "dedicated" else 0)
    deadline = time.time() + START_TIMEOUT_SECONDS
    while gateway.start_command("status").wait():
        if time.time() > deadline:
            raise TimeoutError(f"the cluster is not healthy after {START_TIMEOUT_SECONDS} s")


def read_start_time(path, recorder):
    while not (path.exists() and path.read_text()):
        if recorder.poll() is not None:
            raise subprocess.CalledProcessError(recorder.returncode, recorder.args)
        time.sleep(0.01)
    return float(path.read_text())


def write_fault_file(path, rows):
    with path.open("w") as file:
        writer = csv.DictWriter(file, rows[0].keys())
        writer.writeheader()
        writer.writerows(row | {"host": row["host"] and get_address(row["host"])} for row in rows)


def sleep_until(deadline):
    time.sleep(max(0, deadline - time.time()))


def schedule_copy(copy_time, server):
    timer = threading.Timer(copy_time - time.time(), copy_data, [server])
    timer.daemon = True
    timer.start()


def inject_faults(rows, machines_by_name):
    """Returns the longest time by which an injection began, or a repair ended, late."""
    max_lag_seconds = 0
    with ThreadPoolExecutor(len(NAMES)) as executor:
        injector = FaultInjector(machines_by_name, executor)
        for row in rows:
            if row["name"] == "old-disk":
                copy_time = row["start_time"] - OLD_DISK_AGE_SECONDS
                schedule_copy(copy_time, machines_by_name[row["host"]])
        for row in rows:
            start_time, end_time = row["start_time"], row["end_time"]
            sleep_until(start_time)
            lag_seconds = time.time() - start_time
            fault = injector.create_fault(row["name"], row["host"], end_time - start_time)
            with contextlib.closing(fault):
                for _ in fault:
                    sleep_until(end_time)
            lag_seconds = max(lag_seconds, time.time() - end_time)
            print(f"{row['name']} {row['host']}: {lag_seconds:.2f} s late", flush=True)
            max_lag_seconds = max(max_lag_seconds, lag_seconds)
    wait_for_success(injector.close_processes)
    return max_lag_seconds


def run_schedule(arguments, cleanup):
    with arguments.schedule.open() as file:
        rows = list(csv.DictReader(file))
    needs_spares = any(row["expectation"] == "replacement" for row in rows)
    server_names = MEMBER_NAMES + (SPARE_NAMES if needs_spares else ())
    cores_by_name = assign_cores(server_names, arguments.cores_per_server)
    output, checkout = arguments.output_directory.resolve(), arguments.checkout.resolve()
    output.mkdir(parents=True)
    # An unmount must reach the machines' mount namespaces.
    run_command("mount", "--make-rshared", "/")
    create_network()
    machines = {
        name: Machine(name, output, checkout / "orderpipe", cores, cleanup)
        for name, cores in cores_by_name.items()
    }
    gateway, servers = machines[GATEWAYS], [machines[name] for name in server_names]
    start_cluster(gateway, servers, arguments.profile)

    recorder = gateway.start_process(
        *(sys.executable, "-B", checkout / "testing/verification/record.py"),
        *(gateway.cluster_directory, arguments.request_file.resolve(), output / "record"),
    )
    load_start_time = read_start_time(output / "record" / "start-time", recorder)
    for row in rows:
        row.update({key: load_start_time + float(row[key]) for key in ("start_time", "end_time")})
    write_fault_file(output / "faults.csv", rows)
    max_lag_seconds = inject_faults(rows, machines)
    wait_for_success([recorder])
    if max_lag_seconds > TIME_MARGIN_SECONDS:
        sys.exit(f"error: a step was {max_lag_seconds:.1f} s late, so faults.csv is inaccurate")


def main():
    arguments = parse_arguments()
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", *sys.argv])
    with contextlib.ExitStack() as cleanup:
        run_schedule(arguments, cleanup)


if __name__ == "__main__":
    main()
