"""The operators' commands and their mistakes."""

import csv
import json
import time
from random import Random

from interfaces.observations import Command, DateChange, Message, Query, Reading
from interfaces.recording.cluster import COMMAND_TIMEOUT_SECONDS, GATEWAYS, Cluster, get_output
from interfaces.recording.command_clients import write_request_file
from interfaces.recording.workload import MAX_AMOUNT, MAX_QUANTITY
from interfaces.settings import DESKS, PARTITIONS
from record_files import Violation
from request_fields import Fields, Request, add_days, format_money


def repeat_command(cluster: Cluster, command: str, *arguments: object, effect: str = "") -> str:
    """Repeats a command that a fault made fail, as the manual advises, and returns its output."""
    start_time = time.time()
    process = cluster.run_command(command, *arguments)
    while process.returncode == 1 and time.time() < start_time + COMMAND_TIMEOUT_SECONDS:
        time.sleep(1)
        process = cluster.run_command(command, *arguments)
    output = get_output(process)
    if effect:
        cluster.record.commands.append(Command(effect, start_time, time.time()))
    return output


def set_control(cluster: Cluster, command: str, scope: str, setting: str, *arguments: str) -> None:
    options = *f"--{scope}".split(), "--cause=check"
    repeat_command(cluster, command, *arguments, *options, effect=f"{scope}: {setting}")


def toggle_kill_switch(cluster: Cluster, random: Random) -> None:
    scopes = (
        "firm",
        f"account {random.randint(1, 3)}",
        f"client {random.choice(DESKS)}",
        f"gateway {random.choice(GATEWAYS)}",
    )
    toggle_count = sum(command.effect.endswith("engaged") for command in cluster.record.commands)
    scope = scopes[toggle_count % len(scopes)]
    set_control(cluster, "kill-switch", scope, "engaged", "engage")
    read_controls(cluster)
    set_control(cluster, "kill-switch", scope, "released", "release")


def set_order_limit(cluster: Cluster, random: Random) -> None:
    scope = random.choice(("firm", "account 1", "account 2"))
    quantity, value = (
        0 if random.random() < 0.2 else random.randint(limit // 2, limit)
        for limit in (MAX_QUANTITY, MAX_AMOUNT // 2)
    )
    options = f"--max-quantity={quantity}", f"--max-value={format_money(value)}"
    setting = f"max_quantity={quantity} max_value={format_money(value)}"
    set_control(cluster, "order-limit", scope, setting, *options)


def read_controls(cluster: Cluster) -> None:
    """The command pages through the controls, so no other thread may change them meanwhile."""
    start_time = time.time()
    controls = json.loads(repeat_command(cluster, "controls", "--json"))["controls"]
    for partition in PARTITIONS:
        listing = {
            f"{control['scope']} {control['target'] or ''}".strip(): [
                control[name] for name in ("kill_switch", "max_quantity", "max_value")
            ]
            for control in controls
            if partition in control["partitions"]
        }
        query = Query("controls", partition=partition)
        cluster.record.readings.append(
            Reading("controls", start_time, time.time(), query, {"controls": listing})
        )


def change_controls(cluster: Cluster, random: Random) -> None:
    set_order_limit(cluster, random)
    toggle_kill_switch(cluster, random)


def export_accounts(cluster: Cluster, _: Random) -> None:
    output_file = cluster.directory / "accounts.csv"
    start_time = time.time()
    repeat_command(cluster, "accounts", f"--output={output_file}")
    with output_file.open(newline="") as rows:
        for row in csv.DictReader(rows):
            fields: Fields = {
                name: int(text) if text.isdigit() else text for name, text in row.items()
            }
            query, sequence = Query("account", fields["account"]), fields.pop("sequence")
            cluster.record.readings.append(
                Reading("accounts", start_time, time.time(), query, fields, sequence)
            )


def expire_orders(cluster: Cluster) -> None:
    """The second call must succeed without an effect."""
    repeat_command(cluster, "end-of-day", "--force", effect="expire")
    repeat_command(cluster, "end-of-day")


def change_date(cluster: Cluster) -> None:
    """Moves all clocks to just before the boundary, and waits until the next date has begun."""
    start_time, calendar = time.time(), cluster.calendar
    day = add_days(calendar.find_day(calendar.get_time()), 1)
    calendar.move_to_boundary()
    cluster.update_clocks()
    while time.time() < start_time + COMMAND_TIMEOUT_SECONDS:
        partitions = json.loads(cluster.run_command("status", "--json").stdout)["partitions"]
        if all(partition["trading_day"] == day for partition in partitions):
            sequences = [partition["trading_day_sequence"] for partition in partitions]
            change = DateChange(day, start_time, time.time(), calendar.clock_offset, sequences)
            cluster.record.date_changes.append(change)
            return
    raise Violation(f"schedule: the date {day} did not begin")


def make_mistakes(cluster: Cluster, random: Random) -> None:
    """Each command must fail. The checker finds any effect as an audit row that nobody sent."""
    deposit = Request("deposit", 1, "mistake", amount=1)
    live_gateway_file = cluster.output_directory / "live-gateway.csv"
    write_request_file(live_gateway_file, GATEWAYS[0], [Message(deposit)])
    malformed_file = cluster.output_directory / "malformed.csv"
    rows = [Message(deposit), Message(deposit._replace(amount=0))]
    write_request_file(malformed_file, max(GATEWAYS) + 10, rows)
    output_option = f"--output={cluster.directory / 'results.csv'}"
    mistakes = [
        ("bench", "--rate=10", "--seconds=1"),
        ("replay", str(live_gateway_file), output_option),
        ("replay", str(malformed_file), output_option),
        ("submit", "deposit", "--account=1", "--id=mistake", "--amount=1", "--trading-day=9"),
        ("resize", "--accounts=1", "--cause=mistake"),
        ("add-client", DESKS[0], "--accounts=1"),
        ("init", f"--base-port={cluster.base_port}"),
        ("backup", str(cluster.directory)),
    ]
    for arguments in random.sample(mistakes, len(mistakes)):
        if cluster.run_command(*arguments).returncode == 0:
            cluster.record.incidents.append(f"operator mistake: {arguments} succeeded")
        time.sleep(random.uniform(0, 4))
