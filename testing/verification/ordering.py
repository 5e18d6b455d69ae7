"""Checks the total order of the decisions (P4)."""

import collections
import dataclasses
import heapq
import itertools
import math

from record_files import LOAD, RETRY, Attempt, Violation, read_attempts, read_samples


@dataclasses.dataclass
class UnknownRow:
    """A row without a decision, between the neighboring decisions of its gateway."""

    attempt: Attempt
    previous_sequence: int
    next_sequence: float = math.inf


class PhaseOrder:
    """Checks the new decisions of one phase, which must arrive in the order of sending."""

    def __init__(self, answered_sequence):
        self.answered_sequence = answered_sequence
        self.gateway_sequences = collections.defaultdict(int)
        self.pending_answers = []
        self.unknown_rows = []
        self.unbounded_rows = collections.defaultdict(list)

    def add_unknown(self, attempt):
        row = UnknownRow(attempt, self.gateway_sequences[attempt.gateway])
        self.unknown_rows.append(row)
        self.unbounded_rows[attempt.gateway].append(row)

    def check_decision(self, attempt):
        if attempt.sequence <= self.gateway_sequences[attempt.gateway]:
            raise Violation(f"P4: {attempt} precedes an earlier request of its gateway")
        self.gateway_sequences[attempt.gateway] = attempt.sequence
        for row in self.unbounded_rows.pop(attempt.gateway, ()):
            row.next_sequence = attempt.sequence
        pending = self.pending_answers
        while pending and pending[0][0] < attempt.time_us:
            self.answered_sequence = max(self.answered_sequence, heapq.heappop(pending)[1])
        if attempt.sequence <= self.answered_sequence:
            raise Violation(
                f"P1: {attempt} was sent after sequence {self.answered_sequence} was answered"
            )
        heapq.heappush(pending, (attempt.time_us + attempt.latency_us, attempt.sequence))


def get_request(attempt):
    """It omits the date, because an undated row also finds a dated original."""
    return attempt.account, *attempt.get_content()


def check_phase(directory, phase, is_used):
    """Marks the sequence numbers of new decisions in `is_used`, and returns the unknown rows."""
    order = PhaseOrder(answered_sequence=len(is_used) - 1)
    for attempt in read_attempts(directory, phase):
        if attempt.outcome == "unknown":
            order.add_unknown(attempt)
        if attempt.sequence is None or attempt.is_duplicate:
            continue
        if attempt.sequence >= len(is_used):
            is_used.extend(bytes(attempt.sequence + 1 - len(is_used)))
        if is_used[attempt.sequence]:
            raise Violation(f"P7: {attempt} shares its sequence with another decision")
        is_used[attempt.sequence] = True
        order.check_decision(attempt)
    return order.unknown_rows


def check_unknown_rows(directory, unknown_rows, is_used):
    """Checks the rows that were in flight during an outage, and returns their number.

    A final retry reveals such a row's sequence number, unless another row could be its original.
    """
    row_counts = collections.Counter(get_request(row.attempt) for row in unknown_rows)
    sequences = {
        get_request(retry): retry.sequence
        for retry in read_attempts(directory, RETRY)
        if retry.is_duplicate
        and row_counts[get_request(retry)] == 1
        and not any(is_used[retry.sequence : retry.sequence + 1])
    }
    gateway_sequences = collections.defaultdict(int)
    for row in unknown_rows:
        if sequence := sequences.get(get_request(row.attempt)):
            previous = max(row.previous_sequence, gateway_sequences[row.attempt.gateway])
            if not previous < sequence < row.next_sequence:
                raise Violation(f"P4: {row} was applied out of order, at sequence {sequence}")
            gateway_sequences[row.attempt.gateway] = sequence
    return len(sequences)


def check_order(directory):
    """Returns the number of unknown rows whose order was checked too."""
    is_used = bytearray(1)
    unknown_rows = check_phase(directory, LOAD, is_used)
    check_phase(directory, RETRY, is_used)
    for previous, sample in itertools.pairwise(read_samples(directory / "accounts.jsonl")):
        if sample["sequence"] <= previous["sequence"]:
            raise Violation(f"P1: the account sample {sample} is older than {previous}")
    return check_unknown_rows(directory, unknown_rows, is_used)
