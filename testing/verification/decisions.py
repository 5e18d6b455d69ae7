"""Checks every decision, retry and account sample against the model, in sequence order.

A lost acknowledged request (P1, P11, P12) appears as a retry that is decided again, or as a later
decision or account sample that the model contradicts.
"""

import collections

from account_model import AccountModel
from generate import ACCOUNT_COUNT
from record_files import LOAD, RETRY, Violation, parse_attempt, read_rows, read_samples
from request_fields import Request, parse_money


def create_request(attempt):
    symbol, side, quantity, price, amount, order_id = attempt.values.split(",")
    numbers = int(quantity or 0), parse_money(price), parse_money(amount)
    return Request(
        attempt.request_type, attempt.account, attempt.request_id, symbol, side, *numbers, order_id
    )


class AccountChecker:
    def __init__(self, number, days, unknown_attempts):
        self.model = AccountModel(exists=1 <= number <= ACCOUNT_COUNT)
        self.days = days
        self.unknown_contents = {attempt.get_content() for attempt in unknown_attempts}
        self.originals = {}
        # The contents of the conflicts that certainly, or possibly, preceded their day's close.
        self.conflicts = set()
        self.possible_conflicts = set()

    def check_decision(self, attempt):
        if not self._is_answered_by_right_day(attempt):
            raise Violation(f"P2: {attempt} must have the answer of another trading day")
        original = self.originals.get((attempt.day, attempt.request_id))
        if original is None:
            self._check_first_decision(attempt)
        elif original.get_content() != attempt.get_content():
            if attempt.reason != "id_conflict" or attempt.is_duplicate:
                raise Violation(f"P2: {attempt} must get a new id_conflict because of {original}")
            self._check_conflict(attempt)
        elif (attempt.sequence, attempt.reason) != (original.sequence, original.reason):
            raise Violation(f"P2: the retry {attempt} differs from {original}")

    def _check_conflict(self, attempt):
        earliest_day, latest_day = self.days.get_possible_days(attempt.sequence)
        is_undated = attempt.requested_day <= 0
        if is_undated and (attempt.day < earliest_day or self._repeats_previous_day(attempt)):
            raise Violation(f"P2: {attempt} must be day_changed or ambiguous_day")
        if attempt.day >= earliest_day:
            self.possible_conflicts.add(attempt.get_content())
        if is_undated or attempt.day >= latest_day:
            self.conflicts.add(attempt.get_content())

    def _repeats_previous_day(self, attempt):
        previous = attempt._replace(day=attempt.day - 1)
        is_conflict = previous.get_content() in self.conflicts
        return is_conflict or self._was_decided_on(previous.day, attempt)

    def _may_be_conflict(self, attempt):
        content = attempt.get_content()
        original = self.originals.get((attempt.day, attempt.request_id))
        has_other_values = original is not None and original.get_content() != content
        is_unanswered = has_other_values and content in self.unknown_contents
        return is_unanswered or content in self.possible_conflicts

    def _is_answered_by_right_day(self, attempt):
        day, assumed_day = attempt.day, -attempt.requested_day
        if attempt.requested_day > 0:
            return True
        if attempt.reason == "day_closed":
            return False  # It must be day_changed.
        is_in_next_day = (day + 1, attempt.request_id) in self.originals
        if attempt.requested_day == 0:
            return not is_in_next_day
        if self._was_decided_on(assumed_day, attempt):
            return day == assumed_day
        if day == assumed_day:
            return not self._was_decided_on(day + 1, attempt)
        return day == assumed_day + 1 and attempt.is_duplicate

    def _was_decided_on(self, day, attempt):
        original = self.originals.get((day, attempt.request_id))
        return (
            original is not None
            and original.reason != "day_closed"
            and original.get_content() == attempt._replace(day=day).get_content()
        )

    def _check_first_decision(self, attempt):
        if attempt.is_duplicate and attempt.get_content() not in self.unknown_contents:
            raise Violation(f"refusal: {attempt} repeats a request that was refused or never sent")
        earliest_day, latest_day = self.days.get_possible_days(attempt.sequence)
        current_day = latest_day if attempt.reason == "day_closed" else earliest_day
        if attempt.requested_day <= 0 and self._repeats_previous_day(attempt):
            expected = "ambiguous_day"
        elif attempt.day < current_day:
            expected = "day_closed"
        else:
            self.model.advance_day(attempt.day)
            expected = self.model.apply_request(create_request(attempt))
        if attempt.reason != expected:
            raise Violation(f"P5: {attempt} must have the reason {expected}")
        self.originals[attempt.day, attempt.request_id] = attempt

    def check_ambiguous_day(self, attempt, same_id_attempts):
        """Requires that all decisions have been checked."""
        is_assumed = attempt.requested_day in (0, -(attempt.day + 1))
        is_repeated = self._was_decided_on(attempt.day, attempt) or self._may_be_conflict(attempt)
        if not is_assumed or attempt.is_duplicate or not is_repeated:
            raise Violation(f"P5: {attempt} is not ambiguous")
        if not any(
            other.get_content() == attempt.get_content()
            and other.outcome != "refused"
            and other.reason != "ambiguous_day"
            and other.get_send_time() <= attempt.get_answer_time()
            for other in same_id_attempts
        ):
            raise Violation(f"P5: {attempt} precedes every equal request of its day")
        self._check_precedes_next_day(attempt, same_id_attempts)

    def check_day_change(self, attempt, same_id_attempts):
        """Requires that all decisions have been checked."""
        if self._was_decided_on(attempt.day, attempt):
            raise Violation(f"P2: {attempt} must have the decision of its assumed day")
        if attempt.requested_day < 0:
            self._check_precedes_next_day(attempt, same_id_attempts)

    def _check_precedes_next_day(self, attempt, same_id_attempts):
        if self._was_decided_on(attempt.day + 1, attempt):
            sequence = self.originals[attempt.day + 1, attempt.request_id].sequence
            for other in same_id_attempts:
                if other.sequence == sequence and other.get_answer_time() < attempt.get_send_time():
                    raise Violation(f"P2: {attempt} must have the decision of {other}")

    def check_sample(self, sample):
        earliest_day, latest_day = self.days.get_possible_days(sample["sequence"])
        model = self.model
        model.advance_day(earliest_day)
        expected = [(model.balance, model.exposure, len(model.open_orders))]
        if latest_day > model.day:
            expected.append((model.balance, 0, 0))
        balance, exposure = parse_money(sample["balance"]), parse_money(sample["exposure"])
        if (balance, exposure, sample["open_orders"]) not in expected:
            raise Violation(f"P5: the account sample {sample} must be one of {expected}")


def check_account(number, attempts, samples, days):
    unknown_attempts = [
        attempt
        for attempt in attempts
        if attempt.outcome == "unknown" and attempt.reason != "ambiguous_day"
    ]
    checker = AccountChecker(number, days, unknown_attempts)
    steps = [
        ((attempt.sequence, attempt.is_duplicate), checker.check_decision, attempt)
        for attempt in attempts
        if attempt.sequence is not None
    ]
    steps += [((sample["sequence"], False), checker.check_sample, sample) for sample in samples]
    for _, check, value in sorted(steps, key=lambda step: step[0]):
        check(value)
    check_day_changes(checker, attempts)


def check_day_changes(checker, attempts):
    checks = {"ambiguous_day": checker.check_ambiguous_day, "day_changed": checker.check_day_change}
    day_changes = [attempt for attempt in attempts if attempt.reason in checks]
    if not day_changes:
        return
    attempts_by_id = {attempt.request_id: [] for attempt in day_changes}
    for attempt in attempts:
        if attempt.request_id in attempts_by_id:
            attempts_by_id[attempt.request_id].append(attempt)
    for attempt in day_changes:
        checks[attempt.reason](attempt, attempts_by_id[attempt.request_id])


def check_shard(directory, days, shard_count, shard_index):
    """Checks the accounts of one shard, and counts their rows by (phase, outcome, reason)."""
    rows_by_phase = {phase: collections.defaultdict(list) for phase in (LOAD, RETRY)}
    counts = collections.Counter()
    for phase, rows_by_account in rows_by_phase.items():
        for row, request, result in read_rows(directory, phase):
            number = int(request.split(",", 4)[3])
            if number % shard_count == shard_index:
                rows_by_account[number].append((row, request, result))
                _, outcome, reason, _ = result.split(",", 3)
                counts[phase, outcome, reason] += 1
    samples_by_account = collections.defaultdict(list)
    for sample in read_samples(directory / "accounts.jsonl"):
        if sample["account"] % shard_count == shard_index:
            samples_by_account[sample["account"]].append(sample)
    for number in set(samples_by_account).union(*rows_by_phase.values()):
        attempts = [
            parse_attempt(row, request, result, phase)
            for phase, rows_by_account in rows_by_phase.items()
            for row, request, result in rows_by_account.pop(number, ())
        ]
        check_account(number, attempts, samples_by_account[number], days)
    for (phase, outcome, reason), count in counts.items():
        # A dated retry follows each one with an assumed day.
        is_answered = reason in ("ambiguous_day", "day_changed")
        if phase == RETRY and outcome in ("refused", "unknown") and not is_answered:
            raise Violation(f"record: {count} final retries were {outcome} ({reason})")
    return counts
