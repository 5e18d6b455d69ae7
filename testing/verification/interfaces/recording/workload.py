"""Draws the requests of all clients, which share their accounts, orders and IDs."""

import collections
import itertools
import threading
from collections.abc import Sequence
from random import Random

from generate import MAX_INT64, SYMBOLS, draw_skewed
from interfaces.observations import Message, Query
from interfaces.recording.calendar import DAY_SECONDS, Calendar
from interfaces.settings import REQUEST_TYPES, UNKNOWN_ACCOUNT
from request_fields import MONEY_SCALE, Fields, Request, format_fields

TYPE_WEIGHTS = dict(zip(REQUEST_TYPES, (30, 15, 0.5, 25, 15, 8, 8), strict=True))
# These need quoting in CSV, JSON or a URL, or have the maximum length.
ID_FORMATS = ("r{}",) * 7 + ("{:x>64}", '={} "a",b', "{}/%2F+?#\\")
FILL_TARGETS = "fill targets"
LONG_SYMBOL = 'a b,"c"=270115P0041250~/'
SIDES = ("buy", "sell")
MAX_QUANTITY = 20
MAX_PRICE = 50 * MONEY_SCALE
MAX_AMOUNT = MAX_QUANTITY * MAX_PRICE


def draw_account(random: Random) -> int:
    return draw_skewed(random.getrandbits(32), UNKNOWN_ACCOUNT + 1)


def draw_values(random: Random, *names: str) -> Fields:
    is_extreme = random.random() < 0.005
    values = {
        "symbol": random.choice((*SYMBOLS, LONG_SYMBOL)),
        "side": random.choice(SIDES),
        "quantity": MAX_INT64 if is_extreme else random.randint(1, MAX_QUANTITY),
        "price": random.randint(2, MAX_PRICE),
        "amount": MAX_INT64 if is_extreme else random.randint(1, MAX_AMOUNT),
        "order_id": "unused",
        "order_day": 20000101,
    }
    return {name: values[name] for name in names if name in values}


class Workload:
    """Thread-safe."""

    def __init__(self, calendar: Calendar) -> None:
        self._calendar = calendar
        self._lock = threading.Lock()
        self._id_numbers = itertools.count()
        # By request type, or FILL_TARGETS. These messages have the date on which they were drawn.
        self._history: dict[str, list[Message]] = collections.defaultdict(list)

    def draw_message(self, random: Random, client: str, types: Sequence[str]) -> Message:
        (request_type,) = random.choices(types, [TYPE_WEIGHTS[name] for name in types])
        with self._lock:
            message = self._draw_dated_message(random, request_type)
        (day_offset,) = random.choices((None, 0, -1, 1), (60, 36, 3, 1))
        if day_offset:
            creation_time = self._calendar.get_time() // 1 + day_offset * DAY_SECONDS
            message = message._replace(creation_time=creation_time)
        day = 0 if day_offset is None else self._calendar.find_day(message.creation_time)
        return message._replace(request=message.request._replace(client=client, trading_day=day))

    def draw_query(self, random: Random, subject: str) -> Query:
        with self._lock:
            message = self._draw_target(random)
        if message is None:
            return Query(subject, draw_account(random), "unused")
        request = message.request
        return Query(subject, request.account, request.id, random.choice((0, request.trading_day)))

    def _draw_dated_message(self, random: Random, request_type: str) -> Message:
        earlier = self._draw_earlier_message(random, request_type)
        (variant,) = random.choices(("new", "resend", "repeat", "change"), (70, 15, 8, 7))
        if earlier is None or variant == "new":
            request = self._draw_request(random, request_type)
        elif variant == "resend":
            return earlier._replace(is_resend=True)
        elif variant == "repeat" and random.random() < 0.5:
            # A resend whose sender has replaced its time.
            return self._date_request(earlier.request)._replace(is_resend=True)
        elif variant == "repeat":
            request = earlier.request
        else:
            name = random.choice(list(format_fields(earlier.request)))
            request = earlier.request._replace(**draw_values(random, name))
        message = self._date_request(request)
        self._history[request_type].append(message)
        return message

    def _date_request(self, request: Request) -> Message:
        now = self._calendar.get_time() // 0.001 / 1000
        return Message(request._replace(trading_day=self._calendar.find_day(now)), now)

    def _draw_earlier_message(self, random: Random, history_key: str) -> Message | None:
        """Prefers recent messages, whose orders are open and whose answers may be outstanding."""
        messages = self._history[history_key]
        if not messages:
            return None
        return messages[-draw_skewed(random.getrandbits(32), len(messages) + 1)]

    def _draw_target(self, random: Random) -> Message | None:
        """Draws what a query, cancel or fill names: mostly an order, often one with a fill."""
        (history_key,) = random.choices(
            ("order", FILL_TARGETS, "cancel", "deposit"), (66, 30, 2, 2)
        )
        return self._draw_earlier_message(random, history_key)

    def _draw_request(self, random: Random, request_type: str) -> Request:
        request_id = random.choice(ID_FORMATS).format(next(self._id_numbers))
        request = Request(request_type, draw_account(random), request_id)
        order_values = draw_values(random, "symbol", "side", "quantity", "price")
        new_order = request._replace(**order_values)
        earlier = self._draw_target(random) or self._date_request(new_order)
        order = earlier.request
        reference = request._replace(account=order.account, order_id=order.id)
        if random.random() < 0.02:
            request = request._replace(account=order.account, id=order.id)
        match request_type:
            case "order":
                return new_order
            case "cancel":
                described = order if order.symbol and random.random() < 0.9 else new_order
                reference = reference._replace(order_day=random.choice((0, order.trading_day)))
                return reference._replace(symbol=described.symbol, side=described.side)
            case "fill":
                self._history[FILL_TARGETS].append(earlier)
                values = draw_values(random, "quantity", "price")
                return reference._replace(order_day=random.choice((0, order.trading_day)), **values)
            case "mass_cancel":
                return request
        return request._replace(**draw_values(random, "amount"))
