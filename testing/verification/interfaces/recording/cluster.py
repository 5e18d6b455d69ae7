"""The processes of a cluster whose three servers are loopback addresses."""

import json
import os
import re
import shutil
import subprocess
import threading
import time
from collections.abc import Iterable
from pathlib import Path

from interfaces.observations import Record
from interfaces.recording.calendar import Calendar
from record import LAUNCHER
from record_files import Violation
from request_fields import Fields

HOSTS = ("127.0.0.2", "127.0.0.3", "127.0.0.4")
GATEWAY_HOST = "127.0.0.1"
GATEWAYS = (1, 2)
REQUEST_TIMEOUT_SECONDS = 3
COMMAND_TIMEOUT_SECONDS = 120
RECOVERY_TIMEOUT_SECONDS = 60
SHARED_MEMORY = Path("/dev/shm")


class Cluster:
    """Owns `output_directory`: the cluster directory, the processes' logs and the record."""

    def __init__(
        self, output_directory: Path, base_port: int, faketime_library: Path, calendar: Calendar
    ) -> None:
        self.calendar = calendar
        self.output_directory = output_directory
        self.directory = output_directory / "cluster"
        self.log_directory = output_directory / "logs"
        self.base_port = base_port
        self.faketime_library = faketime_library
        self.record = Record()
        self.nodes: dict[str, Fields] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.log_directory.mkdir(parents=True)
        self._clock_errors = dict.fromkeys(HOSTS, 0)
        self._clock_lock = threading.Lock()

    def get_fix_port(self, gateway: int) -> int:
        return self.base_port + 50 + gateway

    def get_http_port(self, gateway: int) -> int:
        return self.base_port + 60 + gateway

    def get_proof_directory(self, name: str) -> Path:
        config = (self.directory / "cluster.toml").read_text()
        (cluster_id,) = re.findall(r'^cluster_id = "(\w+)"', config, re.MULTILINE)
        return SHARED_MEMORY / f"orderpipe-{cluster_id}-{name}"

    def find_nodes(self, **fields: object) -> list[str]:
        return [name for name, node in self.nodes.items() if fields.items() <= node.items()]

    def run_command(
        self, command: str, *arguments: object, timeout: float = COMMAND_TIMEOUT_SECONDS
    ) -> subprocess.CompletedProcess[str]:
        return run_launcher(command, self.directory, *arguments, timeout=timeout)

    def sample_status(self) -> Fields:
        sample: Fields = json.loads(self.run_command("status", "--json").stdout)
        self.record.status.append(sample)
        return sample

    def wait_until_active(self) -> None:
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while True:
            sample = self.sample_status()
            for name, process in self.processes.items():
                if process.poll() is not None:
                    raise Violation(f"process exit: {name} ended with code {process.returncode}")
            inactive = [node["name"] for node in sample["nodes"] if node["state"] != "active"]
            if sample["available"] and not inactive:
                return
            if time.monotonic() > deadline:
                raise Violation(f"P9: {inactive} did not become active. {sample['summary']}")

    def set_clock_error(self, host: str, error_seconds: int) -> None:
        self._clock_errors[host] = error_seconds
        self.update_clocks()

    def update_clocks(self) -> None:
        """Takes effect in the nodes within a second."""
        temporary_file = self.output_directory / "clock.tmp"
        with self._clock_lock:
            for host, error_seconds in self._clock_errors.items():
                temporary_file.write_text(f"{self.calendar.clock_offset + error_seconds:+}\n")
                temporary_file.replace(self._get_clock_file(host))

    def start_all(self) -> None:
        self.update_clocks()
        self.nodes = {node["name"]: node for node in self.sample_status()["nodes"]}
        self.start_nodes(self.nodes)
        self.wait_until_active()
        for gateway in GATEWAYS:
            self.start_gateway(gateway)

    def start_nodes(self, names: Iterable[str]) -> None:
        for name in names:
            environment = {
                "ORDERPIPE_WARM_UP_SECONDS": "0",
                "LD_PRELOAD": str(self.faketime_library),
                "FAKETIME_TIMESTAMP_FILE": str(self._get_clock_file(self.nodes[name]["host"])),
                "FAKETIME_CACHE_DURATION": "1",
                "FAKETIME_DONT_FAKE_MONOTONIC": "1",
                # With that workaround, the JVM's timed waits return at once.
                "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            }
            self._start_process(name, "node", [name], environment)

    def start_gateway(self, gateway: int) -> None:
        options = [
            f"--id={gateway}",
            f"--listen={GATEWAY_HOST}",
            f"--fix-port={self.get_fix_port(gateway)}",
            f"--http-port={self.get_http_port(gateway)}",
            f"--timeout={REQUEST_TIMEOUT_SECONDS}",
            "--warm-up=0",
        ]
        self._start_process(f"gateway-{gateway}", "gateway", options, {})

    def send_signal(self, names: Iterable[str], signal_number: int) -> None:
        for name in names:
            self.processes[name].send_signal(signal_number)

    def kill_processes(self, names: Iterable[str]) -> None:
        processes = [self.processes.pop(name) for name in names]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()
            # libfaketime removes these files only at a normal exit.
            for prefix in ("faketime_shm", "sem.faketime_sem"):
                (SHARED_MEMORY / f"{prefix}_{process.pid}").unlink(missing_ok=True)

    def delete_proofs(self, names: Iterable[str]) -> None:
        for name in names:
            shutil.rmtree(self.get_proof_directory(name), ignore_errors=True)

    def _get_clock_file(self, host: str) -> Path:
        return self.output_directory / f"clock-{host}"

    def _start_process(
        self, name: str, command: str, arguments: list[str], environment: dict[str, str]
    ) -> None:
        with (self.log_directory / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(
                [LAUNCHER, command, self.directory, *arguments],
                stdout=log,
                stderr=log,
                env=os.environ | environment,
            )


def run_launcher(
    *arguments: object, timeout: float | None = None
) -> subprocess.CompletedProcess[str]:
    command = [str(argument) for argument in (LAUNCHER, *arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=timeout, check=False)


def get_output(process: subprocess.CompletedProcess[str]) -> str:
    """Returns the standard output of a command that must succeed."""
    if process.returncode != 0:
        raise Violation(f"command: {process.args} failed: {process.stderr}")
    return process.stdout
