"""Checks that each reading equals the model's state at some instant during its query."""

import math
from collections.abc import Iterator
from typing import NamedTuple

from interfaces.checking.partition_model import Key, Original, PartitionModel
from interfaces.checking.timeline import Timeline
from interfaces.observations import Query, Reading
from request_fields import Fields, format_fields, format_money

NOT_FOUND = {"reason": "not_found"}
EXPIRED = {"reason": "day_expired", "is_forgotten": True}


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
        "account_type": "credit",
        "account_status": "active",
    }


def find_open_order(model: PartitionModel, query: Query) -> Original | None:
    order = model.get_account(query.account).open_orders.get(query.id)
    if order is None or query.day not in (0, order.trading_day):
        return None
    return model.originals[Key(order.trading_day, query.account, query.id)]


def describe_order(model: PartitionModel, order: Original) -> Fields:
    request, answer = order.request, order.answer
    open_order = model.get_account(request.account).open_orders.get(request.id)
    open_quantity = 0
    if answer.outcome == "rejected":
        status = "rejected"
    elif open_order and open_order.trading_day == request.trading_day:
        status = "partially_filled" if order.filled_quantity else "open"
        open_quantity = open_order.quantity
    elif order.is_filled:
        status = "filled"
    else:
        status = "closed" if model.expiry_sequence > (answer.sequence or 0) else "cancelled"
    # The stored totals would include a fill that named the order before it existed.
    may_be_closed = order.follows_fill and status in ("cancelled", "closed")
    return {
        "has_quantities": {True, False} if may_be_closed or status == "rejected" else True,
        "is_forgotten": may_be_closed,
        **format_fields(request),
        **answer._asdict(),
        "status": {status, "closed"} if may_be_closed else status,
        "open_quantity": open_quantity,
        "order_type": "limit",
        "time_in_force": "day",
        "filled_quantity": order.filled_quantity,
        "filled_value": format_money(order.filled_value),
    }


def list_answers(model: PartitionModel, query: Query) -> list[Fields]:
    """Each answer has every field that a reading may have. A set holds alternative values."""
    if query.subject == "controls":
        return [{"controls": model.controls.list_controls()}]
    if query.subject == "account":
        return [describe_account(model, query.account)]
    if query.is_previous_date:
        day = model.find_previous_date(query.day)
        if day is None:
            return [EXPIRED]
        query = query._replace(day=day)
    if query.subject == "order" and (order := find_open_order(model, query)):
        return [describe_order(model, order)]
    key = Key(query.day, query.account, query.id)
    originals = model.find_originals(key)
    if query.subject == "decision":
        originals = originals or model.find_originals(key._replace(is_venue_event=True))
    if not originals:
        # The rejection of a FIX cancel states only that an order of that date is not open.
        expired = EXPIRED | {"status": "closed", "trading_day": query.day}
        return [expired if model.is_expired(query.day) else NOT_FOUND]
    original = originals[0]
    if query.subject == "decision":
        answer = original.answer._replace(duplicate=True, trading_day=query.day)._asdict()
        return [answer, EXPIRED] if model.is_dropped(original) else [answer]
    if original.request.trading_day != query.day:
        original = next(iter(model.list_dated_originals(key)), None)
    if original is None:
        return [EXPIRED]
    return [describe_order(model, original) if original.request.type == "order" else NOT_FOUND]


def bound_answer(answer: Fields, query: Query) -> Fields:
    """A repeated acceptance proves that its order was accepted, and precedes it.

    Without the order's date, it cannot tell a closed undated order from one of a dropped date.
    """
    is_later = answer.get("sequence", math.inf) > query.max_sequence
    is_other = is_later or answer.get("status") == "rejected"
    is_unproved = query.day == answer.get("trading_day") == 0 and not answer.get("open_quantity")
    return EXPIRED if query.max_sequence and (is_other or is_unproved) else answer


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
    model = timeline.create_model()
    unmatched: list[Window] = []
    for next_row in (*timeline.model_rows, None):
        next_sequence = next_row["sequence"] if next_row else math.inf
        current, unmatched = unmatched, []
        while windows and windows[-1].first_sequence < next_sequence:
            current.append(windows.pop())
        for window in current:
            reading = window.reading
            expected = [
                bound_answer(item, reading.query) for item in list_answers(model, reading.query)
            ]
            names = min(
                (list(find_wrong_fields(reading.fields, item)) for item in expected), key=len
            )
            if names and next_row and window.last_sequence >= next_sequence:
                unmatched.append(window)
            elif names or not reading.fields:
                subject = " ".join((reading.interface, reading.query.subject, *names))
                yield f"reading ({subject}): {reading}, but the model has {expected}"
        if next_row:
            model.apply_row(next_row)
