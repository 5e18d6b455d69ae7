"""Checks that each reading equals the model's state at some instant during its query."""

import math
from collections.abc import Iterator
from typing import NamedTuple

from interfaces.checking.partition_model import Original, PartitionModel
from interfaces.checking.timeline import Timeline
from interfaces.observations import Query, Reading
from request_fields import Fields, format_fields, format_money

NOT_FOUND = {"reason": "not_found"}


class Window(NamedTuple):
    """A reading with the range of sequence numbers after which its state may have been read."""

    first_sequence: int
    last_sequence: float
    reading: Reading


def describe_account(model: PartitionModel, number: int) -> Fields:
    account = model.get_account(number)
    if not account.exists:
        return NOT_FOUND
    return {
        "account": number,
        "balance": format_money(account.balance),
        "exposure": format_money(account.exposure),
        "filled_exposure": format_money(account.filled_exposure),
        "open_orders": len(account.open_orders),
        "partition": model.partition,
        "trading_day": model.day,
    }


def describe_order(model: PartitionModel, order: Original) -> Fields:
    request, answer = order.request, order.answer
    open_quantity = 0
    if answer.outcome == "rejected":
        status = "rejected"
    elif answer.trading_day != model.day:
        status = "closed"
    elif open_order := model.get_account(request.account).open_orders.get(request.id):
        status = "partially_filled" if order.filled_quantity else "open"
        open_quantity = open_order.quantity
    else:
        status = "filled" if order.is_filled else "cancelled"
    may_be_closed = order.follows_fill and status in ("filled", "cancelled")
    may_lack_totals = may_be_closed or status in ("rejected", "closed")
    return {
        "has_quantities": {True, False} if may_lack_totals else True,
        **format_fields(request),
        **answer._asdict(),
        "status": {status, "closed"} if may_be_closed else status,
        "open_quantity": open_quantity,
        "filled_quantity": order.filled_quantity,
        "filled_value": format_money(order.filled_value),
    }


def answer_query(model: PartitionModel, query: Query) -> Fields:
    """Returns every field that a reading may have. A set holds alternative values."""
    if query.subject == "controls":
        return {"controls": model.controls.list_controls()}
    if query.subject == "account":
        return describe_account(model, query.account)
    if 0 < query.day < model.day - 1:
        return {"reason": "day_expired"}
    for day in [query.day] if query.day else [model.day, model.day - 1]:
        original = model.originals.get((day, query.account, query.id))
        if original and not query.day and original.answer.reason == "day_closed":
            continue
        if original and query.subject == "decision":
            return original.answer._replace(duplicate=True)._asdict()
        if original and original.request.type == "order":
            return describe_order(model, original)
    return NOT_FOUND


def find_wrong_fields(fields: Fields, expected_fields: Fields) -> Iterator[str]:
    for name, value in fields.items():
        expected = expected_fields.get(name)
        if value not in (expected if isinstance(expected, set) else [expected]):
            yield name


def check_readings(timeline: Timeline) -> Iterator[str]:
    windows = []
    for reading in timeline.readings:
        lower_bound, upper_bound = timeline.get_bounds(reading)
        if reading.sequence is None:
            windows.append(Window(lower_bound, upper_bound - 1, reading))
        elif lower_bound <= reading.sequence < upper_bound:
            windows.append(Window(reading.sequence, reading.sequence, reading))
        else:
            yield f"stale reading: {reading} is outside sequences {lower_bound} to {upper_bound}"
    yield from check_windows(timeline, windows)


def check_windows(timeline: Timeline, windows: list[Window]) -> Iterator[str]:
    windows.sort(key=lambda window: window.first_sequence, reverse=True)
    model = PartitionModel(timeline.partition)
    unmatched: list[Window] = []
    for next_row in (*timeline.rows, None):
        next_sequence = next_row["sequence"] if next_row else math.inf
        current, unmatched = unmatched, []
        while windows and windows[-1].first_sequence < next_sequence:
            current.append(windows.pop())
        for window in current:
            reading = window.reading
            expected = answer_query(model, reading.query)
            names = list(find_wrong_fields(reading.fields, expected))
            if names and next_row and window.last_sequence >= next_sequence:
                unmatched.append(window)
            elif names or not reading.fields:
                subject = " ".join((reading.interface, reading.query.subject, *names))
                yield f"reading ({subject}): {reading}, but the model has {expected}"
        if next_row:
            model.apply_row(next_row)
