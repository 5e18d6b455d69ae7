"""Applies all checks to the records of the original and the restored cluster."""

from collections.abc import Iterator

from digests import check_digests
from interfaces.checking.answers import AnswerChecker, check_batch_order, check_permissions
from interfaces.checking.history import check_commands, check_feed, check_restore
from interfaces.checking.readings import check_readings
from interfaces.checking.timeline import Timeline
from interfaces.observations import Record
from interfaces.settings import PARTITIONS
from record_files import Violation


def check_partition(record: Record, timeline: Timeline) -> Iterator[str]:
    yield from check_feed(record, timeline)
    yield from check_commands(record, timeline)
    yield from check_permissions(timeline)
    yield from check_batch_order(timeline)
    yield from AnswerChecker(record, timeline).check_submissions()
    yield from check_readings(timeline)


def check_promises(original: Record, restored: Record) -> Iterator[str]:
    """A wrong decision ends the check of its record, because the model has diverged."""
    for record in (original, restored):
        yield from record.incidents
        try:
            for partition in PARTITIONS:
                timeline = Timeline(record, partition)
                yield from check_partition(record, timeline)
                if record is original:
                    yield from check_restore(original, timeline, restored)
            check_digests(record.status)
        except Violation as violation:
            yield str(violation)
