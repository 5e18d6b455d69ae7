"""Compares the audit with the operators' commands, the feed and the restored cluster."""

import itertools
from collections.abc import Iterator

from interfaces.checking.timeline import Timeline
from interfaces.observations import Record
from interfaces.settings import REQUEST_TYPES
from request_fields import Fields


def get_effect(row: Fields) -> str:
    return "expire" if row["type"] == "end_of_day" else row.get("setting", "")


def check_commands(record: Record, timeline: Timeline) -> Iterator[str]:
    """Commands and date changes take effect as they run, and no mistake or wrong clock does."""
    rows = [
        row
        for row in timeline.rows
        if row["type"] not in REQUEST_TYPES
        and row["outcome"] == "accepted"
        and not record.is_restored(row)
    ]
    explained_sequences = set()
    for command in record.commands:
        sequences = {
            row["sequence"]
            for row in rows
            if get_effect(row) == command.effect and timeline.is_during(row, command)
        }
        explained_sequences |= sequences
        scope, _, target = command.effect.partition(":")[0].partition(" ")
        needs_row = int(target) in timeline.accounts if scope == "account" else scope != "backup"
        if needs_row and not sequences:
            yield f"operator command: {command} has no row in partition {timeline.partition}"
    for previous, change in itertools.pairwise(record.date_changes):
        start = {"partition": timeline.partition, "sequence": change.sequences[timeline.partition]}
        sequences = {
            row["sequence"]
            for row in rows
            if (get_effect(row), row.get("trading_day")) == ("expire", previous.day)
            and timeline.is_during(row, change)
            and row["sequence"] < start["sequence"]
        }
        explained_sequences |= sequences
        if not record.is_restored(start) and not (sequences and timeline.is_during(start, change)):
            yield f"schedule: partition {timeline.partition} has no expiry and start in {change}"
    if record.restored_sequences:
        # The restore starts a timeline, and the reconciliation then admits orders.
        steps = zip(rows, ("timeline_started", "admission_changed"))
        explained_sequences |= {row["sequence"] for row, kind in steps if row["type"] == kind}
    for row in rows:
        if row["sequence"] not in explained_sequences:
            yield f"operator command: no running command was meant to cause {row}"


def compare_rows(promise: str, rows: list[Fields], audit_rows: list[Fields]) -> Iterator[str]:
    for row, expected in itertools.zip_longest(rows, audit_rows):
        if row != expected:
            yield f"{promise}: found {row} where the audit has {expected}"
            return


def check_feed(record: Record, timeline: Timeline) -> Iterator[str]:
    rows = [row for row in record.feed if row["partition"] == timeline.partition]
    yield from compare_rows("feed", rows, timeline.rows)


def check_restore(original: Record, timeline: Timeline, restored: Record) -> Iterator[str]:
    """`timeline` is that of `original`. The checks of `restored` show that it has this state."""
    backups = [command for command in original.commands if command.effect == "backup"]
    if not backups or not restored.restored_sequences:
        yield "record: no backup was restored"
        return
    last_sequence = restored.restored_sequences[timeline.partition]
    answered_sequence, _ = timeline.get_bounds(backups[-1])
    if last_sequence < answered_sequence:
        yield f"backup: it ends at {last_sequence}, but started after sequence {answered_sequence}"
    rows = [row for row in restored.audit if row["partition"] == timeline.partition]
    yield from compare_rows(
        "backup",
        list(filter(restored.is_restored, rows)),
        list(filter(restored.is_restored, timeline.rows)),
    )
