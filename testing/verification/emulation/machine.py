"""A machine: a network namespace with its own /dev/shm, and optionally its own disk and cores."""

import contextlib
import os
import re
import select
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from emulation.disk import Disk
from emulation.network import GATEWAYS, get_address
from emulation.processes import run_command

MEMORY_RECORDER = Path(__file__).resolve().parents[1] / "record_memory.py"


def send_signal(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def wait_for_exit(pid):
    with contextlib.suppress(ProcessLookupError):
        descriptor = os.pidfd_open(pid)
        select.select([descriptor], [], [])
        os.close(descriptor)


class Machine:
    def __init__(self, name, parent_directory, launcher, cores, cleanup):
        self.name = name
        self.address = get_address(name)
        self.launcher = launcher
        self.cluster_directory = parent_directory / name / "cluster"
        self.shared_memory = parent_directory / f"{name}-shm"
        run_command("mount", "--mkdir", "-t", "tmpfs", "none", self.shared_memory)
        self.memory_path = parent_directory / "memory.jsonl"
        self.log_directory = parent_directory / f"{name}-logs"
        self.log_directory.mkdir()
        self.output = cleanup.enter_context((self.log_directory / "commands.log").open("a"))
        self.disk = None if name == GATEWAYS else Disk(parent_directory / name, cleanup)
        self.prefix = [
            *("sh", "-c", 'echo $$ >"$0" && exec "$@"'),
            self.disk.cgroup / "cgroup.procs" if self.disk else os.devnull,
            *("ip", "netns", "exec", name),
            *("sh", "-c", 'mount --bind "$0" /dev/shm && exec "$@"', self.shared_memory),
            *("taskset", "-c", ",".join(map(str, cores))),
        ]
        cleanup.callback(self.kill_processes)

    def start_process(self, *command):
        return subprocess.Popen([*self.prefix, *command], stdout=self.output, stderr=self.output)

    def start_command(self, command, *arguments):
        return self.start_process(self.launcher, command, self.cluster_directory, *arguments)

    def read_command_output(self, command, *arguments):
        command_line = [*self.prefix, self.launcher, command, self.cluster_directory, *arguments]
        return run_command(*command_line, check=False)

    def start_nodes(self):
        """Also starts the memory recorder, which ends with the machine's other processes."""
        with self.memory_path.open("a") as file:
            # Without -E, PYTHONUNBUFFERED would interleave the machines' lines.
            command = [sys.executable, "-E", MEMORY_RECORDER, self.cluster_directory]
            subprocess.Popen([*self.prefix, *command], stdout=file)
        return self.start_command("up", "--host", self.address)

    def install_configuration(self, source_directory):
        """The event logs are kept off the disk, so that its faults do not erase them."""
        shutil.copytree(source_directory, self.cluster_directory)
        (self.cluster_directory / "logs").symlink_to(self.log_directory)
        run_command("sync", "--file-system", self.cluster_directory)

    def list_pids(self):
        return [int(pid) for pid in run_command("ip", "netns", "pids", self.name).split()]

    def list_node_pids(self, roles):
        pattern = re.compile(rf"\0({'|'.join(roles)})-[1-3]\0")
        pids = []
        for pid in self.list_pids():
            with contextlib.suppress(OSError):
                if pattern.search(Path(f"/proc/{pid}/cmdline").read_text()):
                    pids.append(pid)
        return pids

    def kill_processes(self):
        while pids := self.list_pids():
            send_signal(pids, signal.SIGKILL)
            for pid in pids:
                wait_for_exit(pid)

    def halt_execution(self, pids):
        send_signal(pids, signal.SIGSTOP)
        self.disk.discard_unsynced_writes()

    def clear_volatile_state(self):
        self.kill_processes()
        self.disk.remount()
        run_command("find", self.shared_memory, "-mindepth", "1", "-delete")
