"""The rules of docs/requests.md for identities and trading days, applied to the audit's rows."""

import dataclasses
from typing import NamedTuple

from account_model import AccountModel
from interfaces.checking.controls_model import ControlsModel
from interfaces.observations import Answer
from interfaces.settings import ACCOUNT_COUNT, REQUEST_TYPES
from record_files import Violation
from request_fields import Fields, Request, parse_request

UNEXECUTED_REASONS = ("ambiguous_day", "day_closed", "day_expired", "id_conflict", "malformed")
OPTIONAL_FIELDS = ("client", "symbol", "side")
# Beside the previous day. All days of a record are small, and so is its archive.
EARLIER_DAY_COUNT = 2
OUTCOMES = {
    "ok": "accepted",
    "late_fill": "accepted",
    "ambiguous_day": "unknown",
    "day_expired": "unknown",
}


@dataclasses.dataclass
class Original:
    """The first request with an identity. The fields after `answer` apply to an order."""

    request: Request
    answer: Answer
    follows_fill: bool
    filled_quantity: int = 0
    filled_value: int = 0
    is_filled: bool = False


class Entry(NamedTuple):
    """A request's audit row, which does not state how the request was dated.

    Each answer is the model's for one case, or None if the row contradicts that case.
    """

    row: Fields
    request: Request
    day: int  # The current day at this row.
    dated_answer: Answer | None
    undated_answer: Answer | None
    assumed_day_answer: Answer | None


def is_executed(row: Fields) -> bool:
    return "duplicate_of" not in row and row["reason"] not in UNEXECUTED_REASONS


def is_retry(original: Request, request: Request, day: int) -> bool:
    requests = (item._replace(order_day=item.order_day or day) for item in (original, request))
    return all(
        first == second or (name in OPTIONAL_FIELDS and not (first and second))
        for name, first, second in zip(Request._fields, *requests)
    )


def get_archive_key(request: Request) -> Request:
    if request.type == "cancel":
        request = request._replace(symbol="", side="")
    return request._replace(client="", order_day=0)


def agrees_with_row(answer: Answer | None, row: Fields) -> bool:
    recorded = row["outcome"], row["reason"], row.get("duplicate_of", row["sequence"])
    return answer is not None and (answer.outcome, answer.reason, answer.sequence) == recorded


class PartitionModel:
    def __init__(self, partition: int) -> None:
        self.partition = partition
        self.day = 1
        self.controls = ControlsModel()
        # By trading day, account and ID.
        self.originals: dict[tuple[int, int, str], Original] = {}
        # The latest days before the previous one that had requests, newest first.
        self._earlier_days: list[int] = []
        self._archived_days: dict[Request, int] = {}
        self._conflicts: set[tuple[int, Request]] = set()
        self._first_order_days: dict[tuple[int, str], int] = {}
        self._fill_targets: set[tuple[int, int, str]] = set()
        self._accounts: dict[int, AccountModel] = {}
        self._sequence = 0

    def get_account(self, number: int) -> AccountModel:
        if number not in self._accounts:
            self._accounts[number] = AccountModel(exists=1 <= number <= ACCOUNT_COUNT)
        self._accounts[number].advance_day(self.day)
        return self._accounts[number]

    def apply_row(self, row: Fields) -> Entry | None:
        """Returns None for an operator command. Raises Violation if the decision is wrong."""
        if row["sequence"] <= self._sequence:
            raise Violation(f"P7: the audit has {row} after sequence {self._sequence}")
        self._sequence = row["sequence"]
        if row["type"] in REQUEST_TYPES:
            return self._apply_request(row)
        if row["outcome"] == "accepted" and row["type"] == "end_of_day":
            self.day += 1
            days = {day for day, _, _ in self.originals if day < self.day - 1}
            self._earlier_days = sorted(days, reverse=True)[:EARLIER_DAY_COUNT]
        elif row["outcome"] == "accepted" and row["type"] in ("kill_switch", "order_limit"):
            self.controls.apply_setting(row["setting"])
        return None

    def _apply_request(self, row: Fields) -> Entry:
        request, day = parse_request(row), row["trading_day"]
        cases = self._classify_dated, self._classify_undated, self._classify_assumed_day
        answers = [classify(request, day) for classify in cases]
        if None in answers and is_executed(row):
            reason = self._execute_request(request, row.get("gateway", 0))
            answers = [answer or self._create_answer(reason, day) for answer in answers]
        possible_answers = [answer if agrees_with_row(answer, row) else None for answer in answers]
        answer = next(filter(None, possible_answers), None)
        if answer is None:
            raise Violation(f"decision: the audit has {row}, but the model expects {answers}")
        if is_executed(row) or answer.reason == "day_closed":
            key = answer.trading_day or day, request.account, request.id
            self.originals.setdefault(key, Original(request, answer, key in self._fill_targets))
        # A conflict with a closed day is not recorded.
        if answer.reason == "id_conflict" and answer.trading_day == self.day:
            self._record_conflict(request)
        return Entry(row, request, self.day, *possible_answers)

    def _classify_dated(self, request: Request, day: int) -> Answer | None:
        """Returns None if `request` is to be executed."""
        if max(day, request.order_day) > self.day:
            return self._create_answer("malformed", day)
        if day < self.day - 1:
            return self._create_answer("day_expired", day)
        original = self.originals.get((day, request.account, request.id))
        if original is None:
            return self._create_answer("day_closed", day) if day < self.day else None
        if is_retry(original.request, request, day):
            return original.answer._replace(duplicate=True)
        return self._create_answer("id_conflict", day)

    def _classify_undated(self, request: Request, assumed_day: int) -> Answer | None:
        if self._was_executed(request, self.day):
            return self._classify_dated(request, self.day)
        if self._was_executed(request, self.day - 1) or self._has_conflict(request, self.day - 1):
            return self._create_answer("ambiguous_day", self.day - 1)
        is_id_in_use = (self.day, request.account, request.id) in self.originals
        day = self.day if is_id_in_use else max(assumed_day, self.day - 1)
        return self._find_expiry(request) or self._classify_dated(request, day)

    def _classify_assumed_day(self, request: Request, day: int) -> Answer | None:
        if day == self.day:
            return self._classify_undated(request, day)
        is_of_today = day == self.day - 1 and self._was_executed(request, self.day)
        if is_of_today and not self._was_executed(request, day):
            return self._classify_dated(request, self.day)
        is_new = day == self.day - 1 and (day, request.account, request.id) not in self.originals
        return (is_new and self._find_expiry(request)) or self._classify_dated(request, day)

    def _find_expiry(self, request: Request) -> Answer | None:
        for day in self._earlier_days:
            original = self._find_execution(day, request.account, request.id)
            was_executed = original and is_retry(original.request, request, day)
            if was_executed or self._has_conflict(request, day):
                return self._create_answer("day_expired", day)
        day = self._archived_days.get(get_archive_key(request), self.day)
        return self._create_answer("day_expired", day) if day < self.day - 1 else None

    def _find_execution(self, day: int, account: int, request_id: str) -> Original | None:
        original = self.originals.get((day, account, request_id))
        return original if original and original.answer.reason != "day_closed" else None

    def _find_order_day(self, fill: Request) -> int:
        """Returns a closed day that may have the order of a fill without order day, or else 0."""
        first_day = self._first_order_days.get((fill.account, fill.order_id), self.day)
        return first_day if first_day < self.day else 0

    def _was_executed(self, request: Request, day: int) -> bool:
        answer = self._classify_dated(request, day)
        return bool(answer and answer.duplicate and answer.reason != "day_closed")

    def _has_conflict(self, request: Request, day: int) -> bool:
        return (day, get_archive_key(request)) in self._conflicts

    def _record_conflict(self, request: Request) -> None:
        self._conflicts.add((self.day, get_archive_key(request)))
        self._archive_request(request)

    def _archive_request(self, request: Request) -> None:
        self._archived_days.setdefault(get_archive_key(request), self.day)
        if request.type == "order":
            self._first_order_days.setdefault((request.account, request.id), self.day)

    def _execute_request(self, request: Request, gateway: int) -> str:
        account = self.get_account(request.account)
        self._archive_request(request)
        if request.type == "fill" and not request.order_day:
            request = request._replace(order_day=self._find_order_day(request))
        reason = account.apply_request(request, self.controls.check_order(request, gateway))
        if request.type == "fill" and OUTCOMES.get(reason) == "accepted":
            key = request.order_day or self.day, request.account, request.order_id
            self._fill_targets.add(key)
            if order := self.originals.get(key):
                order.filled_quantity += request.quantity
                order.filled_value += request.quantity * request.price
                order.is_filled |= reason == "ok" and request.order_id not in account.open_orders
        return reason

    def _create_answer(self, reason: str, day: int) -> Answer:
        outcome = OUTCOMES.get(reason, "rejected")
        return Answer(outcome, reason, self.partition, self._sequence, False, day)
