"""Creates a cluster directory, as a new one or from a backup."""

import re
from pathlib import Path

from interfaces import settings
from interfaces.recording.cluster import HOSTS, Cluster, get_output, run_launcher


def create_cluster(cluster: Cluster) -> None:
    options = (
        f"--hosts={','.join(HOSTS)}",
        f"--base-port={cluster.base_port}",
        f"--partitions={len(settings.PARTITIONS)}",
        f"--accounts={settings.ACCOUNT_COUNT}",
    )
    get_output(cluster.run_command("init", *options))
    close_time = cluster.calendar.format_boundary()
    config_file = cluster.directory / "cluster.toml"
    config = config_file.read_text().replace("[tuning]\n", '[tuning]\nprofile = "shared"\n')
    config_file.write_text(f'{config}\n[end_of_day]\ntime = "{close_time}"\nzone = "UTC"\n')
    get_output(cluster.run_command("format"))


def add_clients(cluster: Cluster) -> dict[str, str]:
    """Grants what settings.is_permitted expects, and returns the passwords by client name."""
    desk_accounts = f"--accounts=1-{settings.BACK_OFFICE_ACCOUNT - 1},{settings.UNKNOWN_ACCOUNT}"
    options = {desk: [desk_accounts] for desk in settings.DESKS}
    options[settings.BACK_OFFICE] = [
        f"--accounts=1-{settings.UNKNOWN_ACCOUNT}",
        *(f"--allow-{request_type}s" for request_type in settings.BACK_OFFICE_TYPES),
    ]
    return {
        client: get_output(cluster.run_command("add-client", client, *options[client])).strip()
        for client in options
    }


def restore_cluster(cluster: Cluster, backup_directory: Path) -> None:
    process = run_launcher("restore", backup_directory, cluster.directory, "--accept-data-loss")
    sequences = re.findall(r"last sequence number (\d+)", get_output(process))
    cluster.record.restored_sequences = [int(sequence) for sequence in sequences]


def reconcile_cluster(cluster: Cluster) -> None:
    """Lifts the block on orders that follows a restore. Has no effect on another cluster."""
    get_output(cluster.run_command("reconcile"))
