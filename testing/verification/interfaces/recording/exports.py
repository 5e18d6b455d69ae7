"""Records the feed and the audit, and searches the cluster's files for leaks."""

import json
import stat
import subprocess
from collections.abc import Collection
from pathlib import Path
from random import Random

from interfaces.recording.cluster import Cluster, get_output
from interfaces.settings import PARTITIONS
from request_fields import Fields


def parse_rows(output: str) -> list[Fields]:
    """Ignores the incomplete last line of a killed process."""
    return [json.loads(line) for line in output.split("\n")[:-1]]


def get_last_sequence(rows: list[Fields], partition: int) -> int:
    return next((row["sequence"] for row in reversed(rows) if row["partition"] == partition), 0)


def get_resume_options(cluster: Cluster, partition: int) -> tuple[str, str]:
    position = get_last_sequence(cluster.record.feed, partition)
    return f"--partition={partition}", f"--from={position + 1}"


def follow_feed(cluster: Cluster, partition: int, random: Random) -> None:
    """Resumes the feed after the last recorded row, and kills the subscriber at a random time."""
    options = get_resume_options(cluster, partition)
    try:
        process = cluster.run_command("follow", *options, timeout=random.uniform(4, 10))
        cluster.record.incidents.append(f"feed: follow {options} ended: {process.stderr}")
        output = process.stdout
    except subprocess.TimeoutExpired as expiry:
        output = (expiry.stdout or b"").decode()
    cluster.record.feed.extend(parse_rows(output))


def export_history(cluster: Cluster) -> None:
    """Records the audit of a cluster without traffic, and the rest of its feed."""
    record = cluster.record
    record.audit = parse_rows(get_output(cluster.run_command("audit", "--format=jsonl")))
    for partition in PARTITIONS:
        last_sequence = get_last_sequence(record.audit, partition)
        if get_last_sequence(record.feed, partition) < last_sequence:
            options = *get_resume_options(cluster, partition), f"--to={last_sequence}"
            record.feed.extend(parse_rows(get_output(cluster.run_command("follow", *options))))


def find_leaks(cluster: Cluster, backup_directory: Path, passwords: Collection[str]) -> None:
    incidents = cluster.record.incidents
    for path in (*cluster.directory.rglob("*"), *backup_directory.rglob("*")):
        if path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO):
            incidents.append(f"privacy: other users can access {path}")
    for path in (*cluster.log_directory.iterdir(), *cluster.directory.glob("clients/*")):
        content = path.read_bytes()
        if any(password.encode() in content for password in passwords):
            incidents.append(f"privacy: {path} contains a password")
