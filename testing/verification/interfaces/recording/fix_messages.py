"""Converts between observations and the FIX messages of docs/integrating/fix-orders.md."""

import re
from decimal import Decimal

from interfaces.observations import Answer, Message, Query
from interfaces.recording.fix_session import FixFields, Tag, format_time
from request_fields import Fields, format_money, parse_money

MESSAGE_TYPES = {"order": "D", "cancel": "F", "mass_cancel": "q"}
SIDE_CODES = {"buy": "1", "sell": "2"}
SIDES = {code: side for side, code in SIDE_CODES.items()}
ORDER_STATUSES = {
    "0": "open",
    "1": "partially_filled",
    "2": "filled",
    "3": "closed",
    "4": "cancelled",
    "8": "rejected",
}
QUANTITY_NAMES = {
    Tag.ORDER_QTY: "quantity",
    Tag.LEAVES_QTY: "open_quantity",
    Tag.CUM_QTY: "filled_quantity",
}
DECISION_EXEC_ID = re.compile(r"(\d+)-(\d+)-[0-9a-f]+")
NO_ORDER_ID = "NONE"
PLACEHOLDER_PREFIX = "not stored:"
NO_SYMBOL = "[N/A]"
NOT_AUTHORIZED = "6"
STATUS_TEXT = re.compile(r"status: (\w+)(?:; open quantity: (\d+))?; not stored: .+")


def encode_message(message: Message) -> tuple[str, FixFields]:
    request = message.request
    is_order = request.type == "order"
    order_id = f"{request.order_day}-{request.account}-{request.order_id}"
    fields = {
        Tag.POSS_RESEND: message.is_resend and "Y",
        Tag.ACCOUNT: request.account,
        Tag.CL_ORD_ID: request.id,
        Tag.ORIG_CL_ORD_ID: request.order_id,
        Tag.ORDER_ID: request.order_day and order_id,
        Tag.SYMBOL: request.symbol,
        Tag.SIDE: SIDE_CODES.get(request.side),
        Tag.ORDER_QTY: request.quantity,
        Tag.ORD_TYPE: is_order and "2",
        Tag.PRICE: is_order and format_money(request.price),
        Tag.MASS_CANCEL_REQUEST_TYPE: request.type == "mass_cancel" and "7",
        Tag.TRANSACT_TIME: format_time(message.creation_time),
    }
    return MESSAGE_TYPES[request.type], {tag: str(value) for tag, value in fields.items() if value}


def encode_query(query: Query) -> tuple[str, FixFields]:
    """No order has this symbol, so a report that repeats it is recognized."""
    fields: FixFields = {
        Tag.ACCOUNT: str(query.account),
        Tag.CL_ORD_ID: query.id,
        Tag.SYMBOL: "OTHER",
        Tag.SIDE: SIDE_CODES["buy"],
    }
    if query.day:
        fields[Tag.ORDER_ID] = f"{query.day}-{query.account}-{query.id}"
    return "H", fields


def get_order_day(report: FixFields) -> int:
    return int(report[Tag.ORDER_ID].partition("-")[0])


def decode_answer(report: FixFields) -> Answer:
    text, _, _ = report.get(Tag.TEXT, "").partition(f"; {PLACEHOLDER_PREFIX}")
    if report.get(Tag.BUSINESS_REJECT_REASON) == NOT_AUTHORIZED:
        return Answer("forbidden", text)
    if report[Tag.MSG_TYPE] == "j" or report.get(Tag.EXEC_TYPE) in ("A", "6"):
        outcome, reason, *_ = text.split(": ")
        # The gateway repeats a request that has a pending report.
        return Answer(outcome if report[Tag.MSG_TYPE] == "j" else "unknown", reason)
    partition, sequence = None, None
    if match := DECISION_EXEC_ID.fullmatch(report.get(Tag.EXEC_ID, "")):
        partition, sequence = map(int, match.groups())
    is_duplicate = report.get(Tag.POSS_RESEND) == "Y"
    if report.get(Tag.EXEC_TYPE) in ("0", "4", "I") or report.get(Tag.MASS_CANCEL_RESPONSE) == "7":
        return Answer("accepted", "ok", partition, sequence, is_duplicate)
    # A reason is one word. Other texts are the gateway's own rejections.
    outcome = "forbidden" if " " in text else "rejected"
    return Answer(outcome, text, partition, sequence, is_duplicate)


def remove_placeholders(report: FixFields) -> FixFields:
    _, _, names = report.get(Tag.TEXT, "").partition(PLACEHOLDER_PREFIX)
    return {tag: value for tag, value in report.items() if f"({tag})" not in names}


def decode_order_state(report: FixFields) -> Fields | None:
    """Returns what `report` states about an order, or None if it has no status."""
    if match := STATUS_TEXT.fullmatch(report.get(Tag.TEXT, "")):
        status, open_quantity = match.groups()
        return {"status": status} | ({"open_quantity": int(open_quantity)} if open_quantity else {})
    if report.get(Tag.ORD_STATUS) not in ORDER_STATUSES:
        return None
    if report[Tag.ORDER_ID] == NO_ORDER_ID:
        return {"reason": "not_found"} if report[Tag.ORD_STATUS] == "8" else {}
    report = remove_placeholders(report)
    state: Fields = {
        name: int(report[tag]) for tag, name in QUANTITY_NAMES.items() if tag in report
    }
    state["status"] = ORDER_STATUSES[report[Tag.ORD_STATUS]]
    state["trading_day"] = get_order_day(report)
    if report.get(Tag.SYMBOL, NO_SYMBOL) != NO_SYMBOL:
        state["symbol"] = report[Tag.SYMBOL]
    if report.get(Tag.SIDE) in SIDES:
        state["side"] = SIDES[report[Tag.SIDE]]
    if Tag.PRICE in report:
        state["price"] = format_money(parse_money(report[Tag.PRICE]))
    if Tag.AVG_PX in report:
        state["filled_value"] = f"{Decimal(report[Tag.AVG_PX]) * state['filled_quantity']:.4f}"
    return state
