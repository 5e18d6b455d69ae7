"""Checks every decision, retry and account sample against the model, in sequence order.

A lost acknowledged request (P1, P11, P12) appears as a retry that is decided again, or as a later
decision or account sample that the model contradicts.
"""

import collections
import math

from account_model import AccountModel
from generate import ACCOUNT_COUNT
from record_files import LOAD, RETRY, Violation, parse_attempt, read_rows, read_samples
from request_fields import Request, parse_money


def create_request(attempt):
    symbol, side, quantity, price, amount, order_id = attempt.values.split(",")
    identity = attempt.request_type, attempt.account, attempt.request_id
    numbers = int(quantity or 0), parse_money(price), parse_money(amount)
    return Request(*identity, symbol, side, *numbers, order_id, trading_day=attempt.day)


def find_expiry_sequence(status_samples):
    """Returns the sequence number of the record's only `end-of-day`, or infinity."""
    partitions = [sample["partitions"][0] for sample in status_samples]
    sequences = {partition["end_of_day_sequence"] for partition in partitions} - {0, None}
    days = {partition["trading_day"] for partition in partitions} - {None}
    if len(sequences) > 1 or len(days) != 1:
        raise Violation(f"record: it has the dates {days}, and orders expired at {sequences}")
    return min(sequences, default=math.inf)


class AccountChecker:
    """All dated requests of a record have the same date."""

    def __init__(self, number, expiry_sequence, unknown_attempts):
        self.model = AccountModel(exists=1 <= number <= ACCOUNT_COUNT)
        self.expiry_sequence = expiry_sequence
        self.unknown_keys = {(item.day, item.get_content()) for item in unknown_attempts}
        self.dated_originals = {}
        self.undated_originals = {}

    def check_decision(self, attempt):
        original = self.dated_originals.get(attempt.request_id)
        if not attempt.day:
            original = self.undated_originals.get(attempt.request_id, original)
        if original is None:
            self._check_first_decision(attempt)
        elif original.get_content() != attempt.get_content():
            if attempt.reason != "id_conflict" or attempt.is_duplicate:
                raise Violation(f"P2: {attempt} must get a new id_conflict because of {original}")
        elif (attempt.sequence, attempt.reason) != (original.sequence, original.reason):
            raise Violation(f"P2: the retry {attempt} differs from {original}")

    def check_sample(self, sample):
        self._advance_to(sample["sequence"])
        expected = self.model.balance, self.model.exposure, len(self.model.open_orders)
        balance, exposure = parse_money(sample["balance"]), parse_money(sample["exposure"])
        if (balance, exposure, sample["open_orders"]) != expected:
            raise Violation(f"P5: the account sample {sample} must be {expected}")

    def _check_first_decision(self, attempt):
        if attempt.is_duplicate and (attempt.day, attempt.get_content()) not in self.unknown_keys:
            raise Violation(f"refusal: {attempt} repeats a request that was refused or never sent")
        self._advance_to(attempt.sequence)
        expected = self.model.apply_request(create_request(attempt))
        if attempt.reason != expected:
            raise Violation(f"P5: {attempt} must have the reason {expected}")
        originals = self.dated_originals if attempt.day else self.undated_originals
        originals[attempt.request_id] = attempt

    def _advance_to(self, sequence):
        if sequence > self.expiry_sequence:
            self.expiry_sequence = math.inf
            self.model.expire_orders(math.inf)


def check_account(number, attempts, samples, expiry_sequence):
    unknown_attempts = [attempt for attempt in attempts if attempt.outcome == "unknown"]
    checker = AccountChecker(number, expiry_sequence, unknown_attempts)
    # An undated duplicate can repeat a dated original, but not the other way around.
    steps = [
        ((attempt.sequence, attempt.is_duplicate, not attempt.day), checker.check_decision, attempt)
        for attempt in attempts
        if attempt.sequence is not None
    ]
    steps += [((sample["sequence"],), checker.check_sample, sample) for sample in samples]
    for _, check, value in sorted(steps, key=lambda step: step[0]):
        check(value)


def check_shard(directory, expiry_sequence, shard_count, shard_index):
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
        check_account(number, attempts, samples_by_account[number], expiry_sequence)
    for (phase, outcome, reason), count in counts.items():
        if phase == RETRY and outcome in ("refused", "unknown"):
            raise Violation(f"record: {count} final retries were {outcome} ({reason})")
    return counts
