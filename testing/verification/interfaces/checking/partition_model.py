"""The identity rule of docs/concepts/retries.md, applied to the audit's rows."""

import dataclasses
from typing import NamedTuple

from account_model import AccountModel
from interfaces.checking.controls_model import ControlsModel
from interfaces.observations import Answer, DateChange
from interfaces.settings import ACCOUNT_COUNT, REQUEST_TYPES
from record_files import Violation
from request_fields import Fields, Request, parse_request

UNDATED = 0
KEPT_DATE_COUNT = 2
UNRECORDED_REASONS = ("day_expired", "day_not_started", "id_conflict", "order_day_required")
OPTIONAL_FIELDS = ("client", "symbol", "side")
OUTCOMES = {
    "ok": "accepted",
    "late_fill": "accepted",
    "overfill": "accepted",
    "day_expired": "unknown",
    "day_not_started": "unknown",
}


class Key(NamedTuple):
    day: int
    account: int
    id: str
    is_venue_event: bool = False


@dataclasses.dataclass
class Original:
    """The first request with a key. The fields after `answer` apply to an order."""

    request: Request
    answer: Answer
    follows_fill: bool
    filled_quantity: int = 0
    filled_value: int = 0
    is_filled: bool = False


class Entry(NamedTuple):
    """A request's audit row, which does not state whether it was a flagged FIX resend."""

    row: Fields
    request: Request
    answer: Answer
    resend_flags: set[bool]  # The values of the flag with which the row is right.


def get_key(request: Request) -> Key:
    return Key(request.trading_day, request.account, request.id, request.type == "fill")


def is_recorded(row: Fields) -> bool:
    return "duplicate_of" not in row and row["reason"] not in UNRECORDED_REASONS


def has_equal_values(original: Request, request: Request) -> bool:
    return all(
        first == second or (name in OPTIONAL_FIELDS and not (first and second))
        for name, first, second in zip(Request._fields, original, request)
        if name != "trading_day"
    )


def agrees_with_row(answer: Answer, row: Fields) -> bool:
    recorded = row["outcome"], row["reason"], row.get("duplicate_of", row["sequence"])
    return (answer.outcome, answer.reason, answer.sequence) == recorded


class PartitionModel:
    """`opening_sequences` has, for each date, a sequence number before which it cannot open."""

    def __init__(
        self, partition: int, changes: list[DateChange], opening_sequences: dict[int, int]
    ) -> None:
        self.partition = partition
        self.day = changes[0].day
        self.controls = ControlsModel()
        self.expiry_sequence = 0
        # An undated key also leads to the dated original that an undated attempt has found.
        self.originals: dict[Key, Original] = {}
        self._later_changes = changes[1:]
        self._opening_sequences = opening_sequences
        self._previous_day = self.day
        self._kept_dates: set[int] = set()
        self._dropped_dates: set[int] = set()
        self._fill_targets: set[Key] = set()
        self._accounts: dict[int, AccountModel] = {}
        self._sequence = 0

    def get_account(self, number: int) -> AccountModel:
        if number not in self._accounts:
            self._accounts[number] = AccountModel(exists=1 <= number <= ACCOUNT_COUNT)
        return self._accounts[number]

    def find_originals(self, key: Key) -> list[Original]:
        """An undated key without an entry also searches the kept dates, the latest first."""
        if key.day in self._dropped_dates:
            return []
        if key in self.originals:
            return [self.originals[key]]
        return self.list_dated_originals(key) if key.day == UNDATED else []

    def list_dated_originals(self, key: Key) -> list[Original]:
        keys = (key._replace(day=day) for day in sorted(self._kept_dates, reverse=True))
        return [self.originals[item] for item in keys if item in self.originals]

    def is_dropped(self, original: Original) -> bool:
        return original.request.trading_day in self._dropped_dates

    def is_expired(self, day: int) -> bool:
        """An unused past date can open only while few dates are kept."""
        if day in self._dropped_dates:
            return True
        is_unused = day != UNDATED and day < self.day and day not in self._kept_dates
        return is_unused and (len(self._kept_dates) > KEPT_DATE_COUNT or self._is_obsolete(day))

    def apply_row(self, row: Fields) -> Entry | None:
        """Returns None unless `row` is a request. Raises Violation if the decision is wrong."""
        if row["sequence"] <= self._sequence:
            raise Violation(f"P7: the audit has {row} after sequence {self._sequence}")
        self._sequence = row["sequence"]
        if row["type"] in REQUEST_TYPES:
            return self._apply_request(row)
        if row["type"] == "date_change":
            self._previous_day, self.day = self.day, self._later_changes.pop(0).day
            self._drop_dates()
        elif row["outcome"] == "accepted" and row["type"] == "end_of_day":
            self.expiry_sequence = self._sequence
            for account in self._accounts.values():
                account.expire_orders(self.day)
        elif row["outcome"] == "accepted" and row["type"] in ("kill_switch", "order_limit"):
            self.controls.apply_setting(row["setting"])
        return None

    def _apply_request(self, row: Fields) -> Entry:
        request = parse_request(row)
        key = get_key(request)
        originals = self.find_originals(key)
        if originals:
            answers = dict.fromkeys((False, True), self._answer_known_key(request, originals, row))
        else:
            answers = {flag: self._answer_new_key(request, flag, row) for flag in (False, True)}
        if None in answers.values() and is_recorded(row) and row["reason"] != "possible_duplicate":
            executed = self._create_answer(self._execute_request(request, row), request)
            answers = {flag: answer or executed for flag, answer in answers.items()}
        flags = {
            flag for flag, answer in answers.items() if answer and agrees_with_row(answer, row)
        }
        answer = answers[min(flags)] if flags else None
        if answer is None:
            raise Violation(f"decision: the audit has {row}, but the model expects {answers}")
        if is_recorded(row):
            self.originals[key] = Original(request, answer, key in self._fill_targets)
            self._open_date(key.day)
        return Entry(row, request, answer, flags)

    def _answer_known_key(self, request: Request, originals: list[Original], row: Fields) -> Answer:
        equal = [item for item in originals if has_equal_values(item.request, request)]
        original = self.originals.setdefault(get_key(request), (equal or originals)[0])
        if not equal:
            return self._create_answer("id_conflict", request)
        # The decision of a dropped date may be kept for some more time.
        if self.is_dropped(original) and row["reason"] == "day_expired":
            return self._create_answer("day_expired", request)
        return original.answer._replace(duplicate=True, trading_day=request.trading_day)

    def _answer_new_key(self, request: Request, is_resend: bool, row: Fields) -> Answer | None:
        """Returns None if `request` is to be executed."""
        day = request.trading_day
        if self.is_expired(day):
            reason = "day_expired"
        elif self._has_not_started(day, row):
            reason = "day_not_started"
        elif is_resend and self._repeats_previous_date(request):
            reason = "possible_duplicate"
        elif row["reason"] == "request_expired" and request.type == "order":
            reason = "request_expired"  # The audit does not show the gateway's flag.
        elif request.type == "order" and UNDATED < day < self.day:
            reason = "day_closed"
        elif request.type == "fill" and self._lacks_order_day(request):
            reason = "order_day_required"
        else:
            return None
        return self._create_answer(reason, request)

    def _has_not_started(self, day: int, row: Fields) -> bool:
        """The next date opens at an unknown point between the clocks' move and its start."""
        if day <= self.day or day in self._kept_dates:
            return False
        may_be_open = self._sequence > self._opening_sequences.get(day, self._sequence)
        return not may_be_open or row["reason"] == "day_not_started"

    def find_previous_date(self, day: int) -> int | None:
        return max((other for other in self._kept_dates if other < day), default=None)

    def _repeats_previous_date(self, request: Request) -> bool:
        day = self.find_previous_date(request.trading_day)
        original = day and self.originals.get(get_key(request)._replace(day=day))
        return bool(original and has_equal_values(original.request, request))

    def _lacks_order_day(self, fill: Request) -> bool:
        key = Key(UNDATED, fill.account, fill.order_id)
        original = self.originals.get(key)
        is_undated = original and original.request.trading_day == UNDATED
        if fill.order_day or (is_undated and original.request.type == "order"):
            return False
        return bool(self._dropped_dates or self.list_dated_originals(key))

    def _open_date(self, day: int) -> None:
        if day != UNDATED and day not in self._kept_dates:
            self._kept_dates.add(day)
            if day >= self.day:
                self._drop_dates()

    def _drop_dates(self) -> None:
        self._dropped_dates |= set(filter(self._is_obsolete, self._kept_dates))
        self._kept_dates -= self._dropped_dates

    def _is_obsolete(self, day: int) -> bool:
        later_count = sum(day < other <= self.day for other in self._kept_dates)
        return day < self._previous_day and later_count >= KEPT_DATE_COUNT

    def _execute_request(self, request: Request, row: Fields) -> str:
        account = self.get_account(request.account)
        control_reason = self.controls.check_order(request, row.get("gateway", 0))
        reason = account.apply_request(request, control_reason)
        if request.type == "fill" and OUTCOMES.get(reason) == "accepted":
            target = Key(request.order_day, request.account, request.order_id)
            self._fill_targets.add(target)
            order = self.originals.get(target)
            if order and order.request.trading_day == request.order_day:
                order.filled_quantity += request.quantity
                order.filled_value += request.quantity * request.price
                is_open = request.order_id in account.open_orders
                order.is_filled |= reason != "late_fill" and not is_open
        return reason

    def _create_answer(self, reason: str, request: Request) -> Answer:
        outcome = OUTCOMES.get(reason, "rejected")
        return Answer(outcome, reason, self.partition, self._sequence, False, request.trading_day)
