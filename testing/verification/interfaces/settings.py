"""The configuration of the cluster, which the recorder applies and the checker assumes."""

from request_fields import Request

PARTITIONS = (0, 1)
ACCOUNT_COUNT = 12
UNKNOWN_ACCOUNT = ACCOUNT_COUNT + 1
BACK_OFFICE_ACCOUNT = ACCOUNT_COUNT
DESKS = ("desk-a", "desk-b")
BACK_OFFICE = "back-office"
TRADING_TYPES = ("order", "cancel", "mass_cancel")
BACK_OFFICE_TYPES = ("fill", "settlement", "deposit", "withdrawal")
REQUEST_TYPES = TRADING_TYPES + BACK_OFFICE_TYPES


def can_use_account(client: str, account: int) -> bool:
    return client not in DESKS or account != BACK_OFFICE_ACCOUNT


def is_permitted(request: Request) -> bool:
    can_use_type = request.client not in DESKS or request.type in TRADING_TYPES
    return can_use_type and can_use_account(request.client, request.account)
