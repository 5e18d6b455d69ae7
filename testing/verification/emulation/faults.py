"""The faults that README.md names. Each generator injects one, yields, and then repairs it."""

import json
import random
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from emulation.machine import Machine, send_signal
from emulation.network import (
    GATEWAYS,
    NAMES,
    list_isolation_rules,
    list_partition_rules,
    list_rules,
    set_rules,
)
from emulation.processes import run_command

STAGES = ("order", "risk", "reply")
ROLES = ("sequencer", *STAGES)
OLD_DISK_AGE_SECONDS = 45
SLOW_DISK_OPERATIONS_PER_SECOND = 20
CORRUPT_BYTE_COUNT = 16
RANDOM_KILL_COUNT = 8
FILL_INTERVAL_SECONDS = 0.2


def filter_packets(rules):
    set_rules(rules)
    yield
    set_rules([])


def list_replica_pids(server):
    if pids := server.list_node_pids(STAGES):
        return pids
    raise LookupError(f"server {server.name} runs no stage replica")


def pause_processes(pids):
    send_signal(pids, signal.SIGSTOP)
    yield
    send_signal(pids, signal.SIGCONT)


def kill_replicas(server):
    """The supervisor is paused, so that it restarts them only at the end."""
    supervisor_pids = set(server.list_pids()) - set(server.list_node_pids(ROLES))
    send_signal(supervisor_pids, signal.SIGSTOP)
    send_signal(list_replica_pids(server), signal.SIGKILL)
    yield
    send_signal(supervisor_pids, signal.SIGCONT)


def kill_machines(servers, change_data=lambda: None):
    for server in servers:
        send_signal(server.list_pids(), signal.SIGSTOP)
    for server in servers:
        server.kill_processes()
    change_data()
    yield
    for server in servers:
        server.start_nodes()


def cut_power(servers, change_data=lambda: None):
    """The disks stop before the network, so that no pending sync can finish unobserved."""
    pid_lists = [server.list_pids() for server in servers]
    with ThreadPoolExecutor(len(servers)) as executor:
        list(executor.map(Machine.halt_execution, servers, pid_lists))
        set_rules(list_isolation_rules([server.name for server in servers]))
        list(executor.map(Machine.clear_volatile_state, servers))
    change_data()
    yield
    set_rules([])
    for server in servers:
        server.start_nodes()


def copy_data(server):
    """Files that are deleted meanwhile are missing from the copy."""
    directory = server.cluster_directory
    run_command("cp", "-a", "--reflink", directory / "data", directory / "old-data", check=False)
    run_command("sync", "--file-system", directory)


def erase_data(server):
    shutil.rmtree(server.cluster_directory / "data")


def revert_data(server):
    erase_data(server)
    (server.cluster_directory / "old-data").rename(server.cluster_directory / "data")


def corrupt_data(server):
    for path in (server.cluster_directory / "data").rglob("*"):
        if path.is_file():
            with path.open("r+b") as file:
                file.seek(random.randint(0, max(0, path.stat().st_size - CORRUPT_BYTE_COUNT)))
                file.write(random.randbytes(CORRUPT_BYTE_COUNT))


def throttle_disk(server):
    server.disk.limit_operations(SLOW_DISK_OPERATIONS_PER_SECOND)
    yield
    server.disk.limit_operations(0)


class FaultInjector:
    def __init__(self, machines_by_name, executor):
        self.gateway = machines_by_name[GATEWAYS]
        self.servers_by_name = {
            name: machine for name, machine in machines_by_name.items() if name != GATEWAYS
        }
        self.servers = list(self.servers_by_name.values())
        self.executor = executor
        self.vacated_servers = []
        self.close_processes = []

    def create_fault(self, name, host, duration_seconds):
        server, servers = self.servers_by_name.get(host), self.servers
        names = list(self.servers_by_name)
        if name.startswith("refill-after-"):
            self.vacated_servers.append(server)
        match name:
            case "none":
                return filter_packets([])
            case "kill-replicas":
                return kill_replicas(server)
            case "kill-machine":
                return kill_machines([server])
            case "kill-other-machines":
                return kill_machines([other for other in servers if other != server])
            case "pause-replicas":
                return pause_processes(list_replica_pids(server))
            case "pause-machine":
                return pause_processes(server.list_pids())
            case "power-loss" | "refill-after-power-loss":
                return cut_power([server])
            case "power-loss-all":
                return cut_power(servers)
            case "power-loss-all-with-empty-disk":
                return cut_power(servers, lambda: erase_data(server))
            case "empty-disk":
                return cut_power([server], lambda: erase_data(server))
            case "old-disk":
                return cut_power([server], lambda: revert_data(server))
            case "corrupt-disk":
                return kill_machines([server], lambda: corrupt_data(server))
            case "slow-disk":
                return throttle_disk(server)
            case "full-disk":
                return self._fill_disks([server])
            case "full-disk-all":
                return self._fill_disks(servers)
            case "isolate" | "refill-after-isolation":
                return filter_packets(list_isolation_rules([host]))
            case "isolate-all":
                return filter_packets(list_rules(names, names))
            case "cut-from-gateways":
                return filter_packets(list_partition_rules([host], [GATEWAYS]))
            case "cut-from-servers":
                return filter_packets(list_partition_rules([host], names))
            case "block-inbound":
                return filter_packets(list_rules(NAMES, [host]))
            case "block-outbound":
                return filter_packets(list_rules([host], NAMES))
            case "block-replies":
                return filter_packets(list_rules(names, [GATEWAYS]))
            case "packet-loss":
                return filter_packets(list_rules([host], NAMES, percent=1))
            case "degrade-all-links":
                duplication = list_rules(names, NAMES, "dup to {port}", percent=1)
                return filter_packets(list_rules(names, NAMES, percent=1) + duplication)
            case "end-of-day":
                return self._close_day(0, duration_seconds)
            case "end-of-day-with-random-kills":
                return self._close_day(RANDOM_KILL_COUNT, duration_seconds)
            case "replace":
                return self._move_slots(server, self.vacated_servers[0])
        raise ValueError(f"the fault name {name!r} is unknown")

    def _fill_disks(self, servers):
        """Also takes the space that the nodes free during the fault."""
        stop_event = threading.Event()

        def keep_full(disk):
            disk.take_free_space()
            while not stop_event.wait(FILL_INTERVAL_SECONDS):
                disk.take_free_space()
            disk.release_free_space()

        results = self.executor.map(keep_full, [server.disk for server in servers])
        try:
            yield
        finally:
            stop_event.set()
        list(results)

    def _close_day(self, kill_count, duration_seconds):
        """The kills can make the cluster refuse the command, so it is repeated."""
        gateway = self.gateway
        command = [gateway.launcher, "end-of-day", gateway.cluster_directory]
        attempt_count = 20 if kill_count else 1
        retry_script = f'for attempt in $(seq {attempt_count}); do "$@" && break; done'
        self.close_processes.append(gateway.start_process("sh", "-c", retry_script, "sh", *command))
        for _ in range(kill_count):
            for server in self.servers:
                if pids := server.list_node_pids(ROLES):
                    send_signal([random.choice(pids)], signal.SIGKILL)
            time.sleep(duration_seconds / (kill_count + 1))
        yield

    def _move_slots(self, source, target):
        for node in json.loads(self.gateway.read_command_output("status", "--json"))["nodes"]:
            if node["host"] == source.address:
                self.gateway.start_command("replace", node["name"], "--host", target.address)
        yield
