"""Three trading days with faults, and then more traffic on a cluster restored from the backup."""

import contextlib
import shutil
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from random import Random

from interfaces.observations import DateChange, Message, write_record
from interfaces.recording import exports, operators, provisioning
from interfaces.recording.calendar import Calendar
from interfaces.recording.client import Client
from interfaces.recording.cluster import GATEWAYS, Cluster
from interfaces.recording.command_clients import ReplayClient, SubmitClient
from interfaces.recording.faults import PROCESS_FAULTS, shift_leader_clock
from interfaces.recording.fix_client import FixClient
from interfaces.recording.http_client import HttpClient
from interfaces.recording.workload import MAX_AMOUNT, Workload
from interfaces.settings import ACCOUNT_COUNT, DESKS, PARTITIONS
from request_fields import Request

Step = Callable[[Random], None]
REPLAY_GATEWAY = 3
DEPOSIT_GATEWAY = 4
CLOSE_FAULT_INDEXES = (2, 5)
MAX_DEPOSIT_ATTEMPTS = 10
CLIENT_INTERVAL_SECONDS = 0.03
COMMAND_INTERVAL_SECONDS = 2
RESTORED_TRAFFIC_SECONDS = 5


@contextlib.contextmanager
def repeat_steps(steps: list[Step], interval_seconds: float, random: Random) -> Iterator[None]:
    """Repeats each step on its own thread until the block ends."""
    stop_event = threading.Event()

    def repeat_step(step: Step, step_random: Random) -> None:
        step(step_random)
        while not stop_event.wait(interval_seconds):
            step(step_random)

    with ThreadPoolExecutor(len(steps)) as executor:
        futures = [executor.submit(repeat_step, step, Random(random.random())) for step in steps]
        try:
            yield
        finally:
            stop_event.set()
        for future in futures:
            future.result()


def print_progress(text: str) -> None:
    print(time.strftime("%H:%M:%S", time.gmtime()), text, flush=True)


def replay_deposits(cluster: Cluster) -> None:
    """Replays the same undated file on each call, again if a fault left rows undecided."""
    messages = [
        Message(Request("deposit", account, "opening", amount=10 * MAX_AMOUNT))
        for account in range(1, ACCOUNT_COUNT + 1)
    ]
    client = ReplayClient(cluster, DEPOSIT_GATEWAY)
    for _ in range(MAX_DEPOSIT_ATTEMPTS):
        if all(answer.sequence for answer in client.submit_messages(messages)):
            return


class Scenario:
    def __init__(self, directory: Path, seed: int, base_port: int, faketime_library: Path) -> None:
        calendar = Calendar()
        self._original = Cluster(directory / "original", base_port, faketime_library, calendar)
        self._restored = Cluster(directory / "restored", base_port, faketime_library, calendar)
        self._backup_directory = directory / "backup"
        self._random = Random(seed)
        self._workload = Workload(calendar)
        first_day = calendar.find_day(calendar.get_time())
        self._original.record.date_changes.append(DateChange(first_day, 0, 0, 0, []))
        self._passwords: dict[str, str] = {}

    def record_clusters(self) -> None:
        provisioning.create_cluster(self._original)
        self._passwords = provisioning.add_clients(self._original)
        with self._run_cluster(self._original):
            self._inject_faults(self._original)
        self._restored.record.date_changes = self._original.record.date_changes
        provisioning.restore_cluster(self._restored, self._backup_directory)
        with self._run_cluster(self._restored):
            operators.read_controls(self._restored)
            # The backup may have been taken while this switch was engaged.
            operators.set_control(self._restored, "kill-switch", "firm", "released", "release")
            time.sleep(RESTORED_TRAFFIC_SECONDS)

    def delete_data(self) -> None:
        """Keeps the records and the logs."""
        for path in (self._original.directory, self._restored.directory, self._backup_directory):
            shutil.rmtree(path)

    @contextlib.contextmanager
    def _run_cluster(self, cluster: Cluster) -> Iterator[None]:
        print_progress(f"starting {cluster.directory}")
        try:
            cluster.start_all()
            provisioning.reconcile_cluster(cluster)
            replay_deposits(cluster)
            gateway_steps, command_steps = self._create_steps(cluster)
            with (
                repeat_steps(gateway_steps, CLIENT_INTERVAL_SECONDS, self._random),
                repeat_steps(command_steps, COMMAND_INTERVAL_SECONDS, self._random),
            ):
                yield
            print_progress("exporting the audit")
            cluster.wait_until_active()
            exports.export_history(cluster)
        finally:
            cluster.kill_processes(list(cluster.processes))
            cluster.delete_proofs(cluster.nodes)
            exports.find_leaks(cluster, self._backup_directory, self._passwords.values())
            write_record(cluster.record, cluster.output_directory)

    def _create_steps(self, cluster: Cluster) -> tuple[list[Step], list[Step]]:
        """Returns the steps of the FIX and HTTP clients, and those that start a command."""
        clients: list[Client] = []
        for gateway in GATEWAYS:
            for name, password in self._passwords.items():
                clients.append(HttpClient(cluster, gateway, name, password))
                if name in DESKS:
                    clients.append(FixClient(cluster, gateway, name, password))
        return [partial(client.run_step, self._workload) for client in clients], [
            partial(SubmitClient(cluster, gateway=0).run_step, self._workload),
            partial(ReplayClient(cluster, REPLAY_GATEWAY).run_step, self._workload),
            partial(operators.export_accounts, cluster),
            *(partial(exports.follow_feed, cluster, partition) for partition in PARTITIONS),
        ]

    def _inject_faults(self, cluster: Cluster) -> None:
        """One date ends while a clock is wrong, and the other during a random fault."""
        random = self._random
        faults = random.sample(PROCESS_FAULTS, len(PROCESS_FAULTS))
        faults.insert(random.choice(CLOSE_FAULT_INDEXES), shift_leader_clock)
        control_step = partial(operators.change_controls, cluster)
        with (
            ThreadPoolExecutor(1) as mistake_executor,
            ThreadPoolExecutor(1) as day_executor,
            repeat_steps([control_step], COMMAND_INTERVAL_SECONDS, random),
        ):
            futures = [
                mistake_executor.submit(operators.make_mistakes, cluster, Random(random.random()))
            ]
            for index, fault in enumerate(faults):
                time.sleep(random.uniform(1, 3))
                if index in CLOSE_FAULT_INDEXES:
                    delay_seconds = random.uniform(0, 1.5)
                    futures.append(day_executor.submit(self._end_day, cluster, delay_seconds))
                print_progress(fault.__name__)
                fault(cluster, Random(random.random()))
                cluster.wait_until_active()
        for future in futures:
            future.result()

    def _end_day(self, cluster: Cluster, delay_seconds: float) -> None:
        time.sleep(delay_seconds)
        operators.change_date(cluster)
        print_progress(f"the date is {cluster.record.date_changes[-1].day}")
        operators.repeat_command(cluster, "end-of-day")  # It repeats the scheduled one.
        replay_deposits(cluster)
        operators.repeat_command(cluster, "backup", self._backup_directory, effect="backup")
        operators.expire_orders(cluster)
