"""Rejects a record that lacks a case, so that no check passes because it saw nothing."""

import collections
from collections.abc import Iterator

from interfaces.observations import Record
from interfaces.settings import REQUEST_TYPES

REASONS = (
    "late_fill overfill insufficient_funds overflow unknown_account unknown_order order_mismatch"
    " excess_settlement id_conflict id_in_use day_closed day_expired day_not_started kill_switch"
    " order_day_required possible_duplicate quantity_limit value_limit"
).split()
ORDER_STATUSES = ("open", "partially_filled", "filled", "cancelled", "rejected", "closed")
RESTORED_CASES = (
    *(f"answer over {interface}" for interface in ("fix", "http", "replay")),
    *(f"reading over {name}" for name in ("fix", "http", "accounts", "controls")),
    *(f"retry over {interface}" for interface in ("fix", "http")),
    *(f"accepted {request_type}" for request_type in REQUEST_TYPES),
)
ORIGINAL_CASES = (
    *RESTORED_CASES,
    *(f"reason {reason}" for reason in REASONS),
    *(f"outcome {outcome}" for outcome in ("refused", "unknown", "forbidden")),
    *(f"order status {status}" for status in ORDER_STATUSES),
    *(f"day {day} over {interface}" for day in (1, 2, 3) for interface in ("fix", "http")),
    "undated over http",
    "answer over submit",
    "reading over submit",
    "retry over replay",
    "clock warning",
)


def list_cases(record: Record) -> Iterator[str]:
    day_names = {item.day: f"day {index}" for index, item in enumerate(record.date_changes, 1)}
    for submission in record.submissions:
        answer, interface = submission.answer, submission.interface
        yield f"outcome {answer.outcome}"
        if answer.outcome != "forbidden":
            yield f"reason {answer.reason}"
        if answer.sequence:
            yield f"answer over {interface}"
        if answer.duplicate:
            yield f"retry over {interface}"
        elif answer.outcome == "accepted":
            yield f"accepted {submission.message.request.type}"
            day = submission.message.request.trading_day
            yield f"{day_names.get(day, 'undated' if day == 0 else 'unused day')} over {interface}"
    for reading in record.readings:
        yield f"reading over {reading.interface}"
        if "status" in reading.fields:
            yield f"order status {reading.fields['status']}"
    for partition in (partition for sample in record.status for partition in sample["partitions"]):
        yield from ("clock warning" for warning in partition["warnings"] if "clock" in warning)


def count_cases(record: Record) -> collections.Counter[str]:
    return collections.Counter(list_cases(record))


def check_coverage(original: Record, restored: Record) -> Iterator[str]:
    for name, record, cases in (
        ("original", original, ORIGINAL_CASES),
        ("restored", restored, RESTORED_CASES),
    ):
        if missing_cases := sorted(set(cases) - count_cases(record).keys()):
            yield f"coverage: the {name} cluster had no case of {missing_cases}"
