"""The faults. Each function injects one into a healthy cluster, and ends it before it returns."""

import shutil
import signal
import tempfile
import time
from pathlib import Path
from random import Random

from interfaces.recording.cluster import GATEWAYS, HOSTS, Cluster
from request_fields import Fields

FAULT_SECONDS = 4
CLOCK_JUMP_SECONDS = 2 * 24 * 3600
SLOW_CYCLE_SECONDS = 0.05
SLOW_PAUSED_FRACTION = 0.8


def draw_leader(cluster: Cluster, random: Random) -> Fields:
    while True:
        leaders: list[Fields] = [
            node for node in cluster.record.status[-1]["nodes"] if node["leader"]
        ]
        if leaders:
            return random.choice(leaders)
        cluster.wait_until_active()


def erase_server(cluster: Cluster, random: Random) -> None:
    names = cluster.find_nodes(host=random.choice(HOSTS))
    cluster.kill_processes(names)
    cluster.delete_proofs(names)
    for name in names:
        shutil.rmtree(cluster.directory / "data" / name)
    cluster.start_nodes(names)


def kill_leader_server(cluster: Cluster, random: Random) -> None:
    names = cluster.find_nodes(host=draw_leader(cluster, random)["host"])
    cluster.kill_processes(names)
    cluster.start_nodes(names)


def kill_stage_majority(cluster: Cluster, random: Random) -> None:
    role = random.choice(("order", "risk", "reply"))
    hosts = random.sample(HOSTS, 2)
    names = [name for host in hosts for name in cluster.find_nodes(host=host, role=role)]
    cluster.kill_processes(names)
    cluster.start_nodes(names)


def reboot_all_servers(cluster: Cluster, _: Random) -> None:
    cluster.kill_processes(cluster.nodes)
    cluster.delete_proofs(cluster.nodes)
    cluster.start_nodes(cluster.nodes)


def kill_gateway(cluster: Cluster, _: Random) -> None:
    cluster.kill_processes([f"gateway-{GATEWAYS[-1]}"])
    cluster.start_gateway(GATEWAYS[-1])


def pause_leader_server(cluster: Cluster, random: Random) -> None:
    names = cluster.find_nodes(host=draw_leader(cluster, random)["host"])
    pause_nodes(cluster, names, FAULT_SECONDS)


def slow_leader_server(cluster: Cluster, random: Random) -> None:
    names = cluster.find_nodes(host=draw_leader(cluster, random)["host"])
    for _ in range(round(FAULT_SECONDS / SLOW_CYCLE_SECONDS)):
        pause_nodes(cluster, names, SLOW_CYCLE_SECONDS * SLOW_PAUSED_FRACTION)
        time.sleep(SLOW_CYCLE_SECONDS * (1 - SLOW_PAUSED_FRACTION))


def pause_nodes(cluster: Cluster, names: list[str], seconds: float) -> None:
    cluster.send_signal(names, signal.SIGSTOP)
    time.sleep(seconds)
    cluster.send_signal(names, signal.SIGCONT)


def shift_leader_clock(cluster: Cluster, random: Random) -> None:
    for offset_seconds in random.sample((CLOCK_JUMP_SECONDS, -CLOCK_JUMP_SECONDS), 2):
        host = draw_leader(cluster, random)["host"]
        cluster.set_clock_error(host, offset_seconds)
        time.sleep(FAULT_SECONDS)
        cluster.sample_status()
        cluster.set_clock_error(host, 0)
        # Outlasts libfaketime's cache, so that two clocks are never wrong at once.
        time.sleep(2)


def revert_sequencer(cluster: Cluster, random: Random) -> None:
    """Offers a quorum of two sequencers that both lack acknowledged requests, with valid proofs."""
    leader = draw_leader(cluster, random)
    names = cluster.find_nodes(partition=leader["partition"], role="sequencer")
    reverted, lagging = random.sample([name for name in names if name != leader["name"]], 2)
    directories = (cluster.directory / "data" / reverted, cluster.get_proof_directory(reverted))
    cluster.kill_processes([lagging])
    with tempfile.TemporaryDirectory(dir=cluster.output_directory) as snapshot:
        cluster.send_signal([reverted], signal.SIGSTOP)
        time.sleep(0.1)  # Writes that are in flight complete.
        for directory in directories:
            shutil.copytree(directory, Path(snapshot, directory.name))
        cluster.send_signal([reverted], signal.SIGCONT)
        time.sleep(FAULT_SECONDS / 2)
        cluster.kill_processes([leader["name"], reverted])
        for directory in directories:
            shutil.rmtree(directory)
            shutil.copytree(Path(snapshot, directory.name), directory)
    cluster.start_nodes([reverted, lagging])
    time.sleep(FAULT_SECONDS * 2)
    cluster.start_nodes([leader["name"]])


PROCESS_FAULTS = (
    erase_server,
    kill_leader_server,
    kill_stage_majority,
    reboot_all_servers,
    kill_gateway,
    pause_leader_server,
    slow_leader_server,
    revert_sequencer,
)
