"""A request, and its fields as request files, HTTP bodies and the audit name them."""

from datetime import datetime, timedelta, timezone
from typing import Any, NamedTuple

Fields = dict[str, Any]
MONEY_FIELDS = ("price", "amount")
MONEY_SCALE = 10_000


class Request(NamedTuple):
    """An absent field is empty or 0. Money is a count of 1 / MONEY_SCALE."""

    type: str
    account: int
    id: str
    symbol: str = ""
    side: str = ""
    quantity: int = 0
    price: int = 0
    amount: int = 0
    order_id: str = ""
    order_day: int = 0
    client: str = ""
    trading_day: int = 0


def find_date(unix_time: float) -> int:
    """Returns the UTC date as yyyymmdd."""
    return int(f"{datetime.fromtimestamp(unix_time, timezone.utc):%Y%m%d}")


def add_days(date: int, day_count: int) -> int:
    return int(f"{datetime.strptime(str(date), '%Y%m%d') + timedelta(day_count):%Y%m%d}")


def parse_money(text: str) -> int:
    units, _, fraction = text.partition(".")
    return int(units + fraction.ljust(4, "0"))


def format_money(value: int) -> str:
    return f"{value // MONEY_SCALE}.{value % MONEY_SCALE:04}"


def parse_request(fields: Fields) -> Request:
    values = {name: fields[name] for name in Request._fields if name in fields}
    values.update((name, parse_money(fields.get(name, ""))) for name in MONEY_FIELDS)
    return Request(**values)


def format_fields(request: Request) -> Fields:
    return {
        name: format_money(value) if name in MONEY_FIELDS else value
        for name, value in request._asdict().items()
        if value
    }
