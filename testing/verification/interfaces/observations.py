"""What clients and operators observe of one cluster, and its files. Times are Unix seconds."""

import dataclasses
import json
from pathlib import Path
from typing import Any, NamedTuple

from request_fields import Fields, Request


class Message(NamedTuple):
    """A request as a client sends it. `creation_time` is its TransactTime over FIX."""

    request: Request
    creation_time: float = 0
    is_resend: bool = False


class Answer(NamedTuple):
    """A field that the interface did not state is None. The outcome can also be `forbidden`."""

    outcome: str
    reason: str
    partition: int | None = None
    sequence: int | None = None
    duplicate: bool | None = None
    trading_day: int | None = None


class Submission(NamedTuple):
    """One attempt. Those that a client sends in one batch or file share their `start_time`."""

    interface: str
    gateway: int
    start_time: float
    end_time: float
    message: Message
    answer: Answer


class Query(NamedTuple):
    """`subject` is account, order, decision or controls. Only the last has a `partition`.

    The report of a repeated acceptance describes no order that follows its `max_sequence`. That of
    a possible duplicate describes the order of the kept date before `day`.
    """

    subject: str
    account: int = 0
    id: str = ""
    day: int = 0
    partition: int = 0
    max_sequence: int = 0
    is_previous_date: bool = False


class Reading(NamedTuple):
    """The answer to a query, with the `sequence` of that state if the interface states it."""

    interface: str
    start_time: float
    end_time: float
    query: Query
    fields: Fields
    sequence: int | None = None


class Command(NamedTuple):
    """A successful operator command. `effect` is an audit row's setting, `expire` or `backup`."""

    effect: str
    start_time: float
    end_time: float


class DateChange(NamedTuple):
    """All clocks moved to `clock_offset`, and `day` began at `sequences`, by partition."""

    day: int
    start_time: float
    end_time: float
    clock_offset: int
    sequences: list[int]


@dataclasses.dataclass
class Record:
    """Threads append to the lists. `incidents` has the violations that need no model."""

    submissions: list[Submission] = dataclasses.field(default_factory=list)
    readings: list[Reading] = dataclasses.field(default_factory=list)
    commands: list[Command] = dataclasses.field(default_factory=list)
    # The first one is the start of the cluster.
    date_changes: list[DateChange] = dataclasses.field(default_factory=list)
    audit: list[Fields] = dataclasses.field(default_factory=list)
    feed: list[Fields] = dataclasses.field(default_factory=list)
    status: list[Fields] = dataclasses.field(default_factory=list)
    incidents: list[str] = dataclasses.field(default_factory=list)
    # The last sequence number of each partition that `restore` printed.
    restored_sequences: list[int] = dataclasses.field(default_factory=list)

    def is_restored(self, row: Fields) -> bool:
        sequences = self.restored_sequences
        return bool(sequences) and row["sequence"] <= sequences[row["partition"]]


def parse_answer(fields: Fields) -> Answer:
    return Answer(**{name: fields[name] for name in Answer._fields if name in fields})


def encode_value(value: Any) -> Any:
    if not hasattr(value, "_asdict"):
        return value
    return {
        name: encode_value(item)
        for name, item in value._asdict().items()
        if (name, item) not in value._field_defaults.items()
    }


def decode_value(value_type: Any, value: Any) -> Any:
    if not hasattr(value_type, "_fields"):
        return value
    types = value_type.__annotations__
    return value_type(**{name: decode_value(types[name], item) for name, item in value.items()})


def write_record(record: Record, directory: Path) -> None:
    for field in dataclasses.fields(Record):
        with (directory / f"{field.name}.jsonl").open("w") as output:
            for value in getattr(record, field.name):
                print(json.dumps(encode_value(value)), file=output)


def read_record(directory: Path) -> Record:
    lists = {}
    for name, list_type in Record.__annotations__.items():
        with (directory / f"{name}.jsonl").open() as lines:
            lists[name] = [decode_value(list_type.__args__[0], json.loads(line)) for line in lines]
    return Record(**lists)
