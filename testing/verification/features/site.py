"""Emulated machines, each with a network namespace, a /dev/shm and a cluster directory."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from emulation.network import get_address
from emulation.processes import run_command
from record_files import Violation

COMMAND_TIMEOUT_SECONDS = 150
RECOVERY_TIMEOUT_SECONDS = 90
# These format all rows of the load, which would take the processor time of `bench`.
NICENESS = {"follow": 10, "audit": 10}


class Machine:
    """`launcher` is the installed build, and `cores` the processors of all its processes."""

    def __init__(self, name, output_directory, launcher, cores):
        self.name, self.address, self.launcher = name, get_address(name), launcher
        self.directory = output_directory / "machines" / name
        self.shared_memory = output_directory / "machines" / f"{name}-shm"
        self.log_directory = output_directory / "logs" / name
        self.log_directory.mkdir(parents=True)
        run_command("mount", "--mkdir", "-t", "tmpfs", "none", self.shared_memory)
        self.prefix = [
            *("ip", "netns", "exec", name),
            *("sh", "-c", 'mount --bind "$0" /dev/shm && exec "$@"', self.shared_memory),
            *("taskset", "-c", ",".join(map(str, cores))),
        ]

    def install_directory(self, source, ignored=("logs",)):
        shutil.copytree(source, self.directory, ignore=shutil.ignore_patterns(*ignored))
        (self.directory / "logs").symlink_to(self.log_directory)

    def start_command(self, command, *arguments, directory=None, stdout=None):
        """Returns the process of `orderpipe COMMAND DIR ARGUMENTS`, whose output is logged."""
        words = [*self.prefix, self.launcher, command, directory or self.directory, *arguments]
        words = ["nice", f"-n{NICENESS.get(command, 0)}", *words]
        with (self.log_directory / f"{command}.txt").open("a") as log:
            return subprocess.Popen(
                list(map(str, words)), stdout=stdout or log, stderr=log, text=True
            )

    def run_command(self, command, *arguments, is_checked=True, **options):
        process = self.start_command(command, *arguments, stdout=subprocess.PIPE, **options)
        output = process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)[0]
        if is_checked and process.returncode:
            raise Violation(f"command: {command} on {self.name} exited with {process.returncode}")
        return output

    def start_nodes(self):
        return self.start_command("up", "--host", self.address)

    def send_signal(self, number, name_pattern="*"):
        """Signals the processes in DIR/run, each only if its command line names DIR."""
        pids = []
        for path in self.directory.glob(f"run/{name_pattern}.pid"):
            with contextlib.suppress(OSError, IndexError):
                pid = int(path.read_text().split()[0])
                if pid > 1 and str(self.directory) in Path(f"/proc/{pid}/cmdline").read_text():
                    os.kill(pid, number)
                    pids.append(pid)
        if not pids:
            raise Violation(f"coverage: {self.name} has no process {name_pattern} for {number!r}")

    def kill_nodes(self):
        """Stops them first, so that the supervisor restarts none."""
        self.send_signal(signal.SIGSTOP)
        self.send_signal(signal.SIGKILL)

    def clear_shared_memory(self):
        run_command("find", self.shared_memory, "-mindepth", "1", "-delete")


class Site:
    """The servers of one site. `samples` collects the output of `status`."""

    def __init__(self, servers, samples):
        self.servers, self.samples = servers, samples

    def start_nodes(self):
        for process in [server.start_nodes() for server in self.servers]:
            process.wait()

    def sample_status(self):
        sample = json.loads(self.servers[0].run_command("status", "--json", is_checked=False))
        self.samples.append(sample)
        return sample

    def wait_until_active(self):
        """Returns the servers of partition 0, with the leader's first."""
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while True:
            nodes = self.sample_status()["nodes"]
            inactive_names = [node["name"] for node in nodes if node["state"] != "active"]
            hosts = [node["host"] for node in nodes if node["leader"] and node["partition"] == 0]
            if hosts and not inactive_names:
                return sorted(self.servers[:3], key=lambda server: server.address not in hosts)
            if time.monotonic() > deadline:
                raise Violation(f"P9: {inactive_names} did not become active; leaders: {hosts}")
            time.sleep(0.5)
