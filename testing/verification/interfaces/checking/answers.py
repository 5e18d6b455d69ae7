"""Matches the clients' answers with the audit's rows, in both directions."""

import bisect
import collections
from collections.abc import Iterator

from interfaces.checking.partition_model import (
    UNEXECUTED_REASONS,
    Entry,
    PartitionModel,
    is_executed,
    is_retry,
)
from interfaces.checking.timeline import Timeline, get_row_time
from interfaces.observations import Answer, Record, Submission
from interfaces.settings import is_permitted
from request_fields import Request

# Two sequencers' clocks count as agreeing within this tolerance.
CLOCK_TOLERANCE_SECONDS = 1
# The decisions of the current and the previous day are kept.
DECISION_DAY_COUNT = 2
# The recorder shares the gateways' clock, and answers their TestRequests within this time.
MAX_CLIENT_CLOCK_ERROR_SECONDS = 15


def is_definite(submission: Submission) -> bool:
    answer = submission.answer
    if answer.reason in ("ambiguous_day", "day_changed"):
        return submission.interface != "fix"  # FIX also reports them after a query.
    return answer.outcome in ("accepted", "rejected") or answer.reason == "day_expired"


def has_time_of(entry: Entry, submission: Submission) -> bool:
    tolerance, row_time = CLOCK_TOLERANCE_SECONDS, get_row_time(entry.row)
    return submission.start_time - tolerance <= row_time <= submission.end_time + tolerance


def list_reports(submission: Submission, entry: Entry, answer: Answer) -> list[Answer]:
    """Returns what the interface of `submission` may report for the cluster's `answer`."""
    day = answer.trading_day or 0
    is_assumed = submission.interface in ("submit", "replay") and submission.message.day <= 0
    if not is_assumed or answer.reason not in ("day_closed", "id_conflict") or day == entry.day:
        return [answer]
    return [Answer("unknown", "day_changed", answer.partition, None, False, -(day + 1))]


def get_expected_answers(submission: Submission, entry: Entry) -> list[Answer]:
    """Returns the answers that are right if `submission` caused `entry`; none if it cannot have."""
    message, dated, undated = submission.message, entry.dated_answer, entry.undated_answer
    if submission.interface == "fix":
        # The gateway chooses the day. It must search both days before it executes a resend.
        is_executed_resend = message.is_resend and is_executed(entry.row)
        answers = [undated] if is_executed_resend else [dated, undated, entry.assumed_day_answer]
    elif message.day == 0:
        answers = [undated]
    elif abs(message.day) == entry.row["trading_day"]:
        answers = [dated if message.day > 0 else entry.assumed_day_answer]
    else:
        answers = []
    return [
        report for answer in answers if answer for report in list_reports(submission, entry, answer)
    ]


class AnswerChecker:
    def __init__(self, record: Record, timeline: Timeline) -> None:
        self._timeline = timeline
        self._close_times: list[float] = []
        # By request and gateway.
        self._unmatched: dict[tuple[Request, int], list[Entry]] = collections.defaultdict(list)
        model = PartitionModel(timeline.partition)
        self._originals = model.originals
        for row in timeline.rows:
            entry = model.apply_row(row)
            if entry and not record.is_restored(row):
                self._unmatched[entry.request, row.get("gateway", 0)].append(entry)
            if model.day > len(self._close_times) + 1:
                self._close_times.append(get_row_time(row))

    def check_submissions(self) -> Iterator[str]:
        attempts = collections.defaultdict(list)
        # Greedy matching of intervals is optimal in the order of their ends.
        for submission in sorted(self._timeline.submissions, key=lambda item: item.end_time):
            key = submission.message.request, submission.gateway
            attempts[key].append(submission)
            if is_definite(submission):
                yield from self._match_answer(submission, self._unmatched[key])
            elif submission.answer.reason == "day_unproven":
                yield from self._check_unproven_day(submission)
            elif submission.message.day <= 0 < (submission.answer.trading_day or 0):
                yield f"assumed day: a retry with the day of {submission} could be executed twice"
        for key, entries in self._unmatched.items():
            for entry in entries:
                if not any(self._can_cause(submission, entry) for submission in attempts[key]):
                    yield f"refusal: {entry.row} was refused or never sent: {attempts[key]}"

    def _match_answer(self, submission: Submission, entries: list[Entry]) -> Iterator[str]:
        # An attempt that timed out can have left an equal row within the same sequence bounds.
        for entry in sorted(entries, key=lambda item: not has_time_of(item, submission)):
            for expected in get_expected_answers(submission, entry):
                pairs = zip(submission.answer, expected)
                is_equal = all(actual in (None, value) for actual, value in pairs)
                if is_equal and self._timeline.is_during(entry.row, submission):
                    entries.remove(entry)
                    yield from self._check_times(submission, entry, expected)
                    return
        yield f"P1, P2 ({submission.interface}): {submission} matches none of {entries}"

    def _check_times(self, submission: Submission, entry: Entry, answer: Answer) -> Iterator[str]:
        tolerance = CLOCK_TOLERANCE_SECONDS
        if not has_time_of(entry, submission):
            yield f"P13: the time of {entry.row} is outside {submission}"
        if submission.interface == "fix" and answer.reason not in UNEXECUTED_REASONS:
            creation_time, day = submission.message.creation_time, answer.trading_day or 0
            if day < self._find_day(creation_time - tolerance):
                yield f"FIX day: {submission} got the decision of a day before its TransactTime"
            if is_executed(entry.row) and day > self._find_day(creation_time + tolerance) + 1:
                yield f"FIX day: {submission} was executed after its day had expired"

    def _check_unproven_day(self, submission: Submission) -> Iterator[str]:
        """The gateway states that an expired day may have the decision, and no kept day has it."""
        latest_day = self._find_day(submission.end_time + CLOCK_TOLERANCE_SECONDS)
        earliest_time = submission.message.creation_time - MAX_CLIENT_CLOCK_ERROR_SECONDS
        if latest_day - self._find_day(earliest_time) < DECISION_DAY_COUNT:
            yield f"FIX day: no day that can have it had expired at {submission}"
        request = submission.message.request
        lower_bound, _ = self._timeline.get_bounds(submission)
        for day in range(latest_day, latest_day - DECISION_DAY_COUNT, -1):
            original = self._originals.get((day, request.account, request.id))
            if (
                original
                and original.answer.reason != "day_closed"
                and (original.answer.sequence or 0) <= lower_bound
                and is_retry(original.request, request, day)
            ):
                yield f"FIX day: {submission} must have the decision {original.answer}"

    def _find_day(self, time: float) -> int:
        return 1 + bisect.bisect(self._close_times, time)

    def _can_cause(self, submission: Submission, entry: Entry) -> bool:
        """A gateway's search for the trading day adds rows, of which only one can execute."""
        lower_bound, _ = self._timeline.get_bounds(submission)
        if entry.row["sequence"] <= lower_bound or not is_permitted(entry.request):
            return False
        if submission.interface in ("fix", "http") and not is_executed(entry.row):
            return True
        if submission.answer.reason == "day_unproven":
            return False
        is_unknown = submission.answer.outcome == "unknown" and not is_definite(submission)
        return is_unknown and bool(get_expected_answers(submission, entry))


def check_permissions(timeline: Timeline) -> Iterator[str]:
    for submission in timeline.submissions:
        answer, request = submission.answer, submission.message.request
        if answer.reason != "no_answer" and (answer.outcome == "forbidden") == is_permitted(
            request
        ):
            yield f"permissions: {submission} contradicts the client's permissions"


def check_batch_order(timeline: Timeline) -> Iterator[str]:
    last_sequences: dict[tuple[int, str, float], int] = {}
    for submission in timeline.submissions:
        answer = submission.answer
        if answer.sequence and not answer.duplicate and answer.reason not in UNEXECUTED_REASONS:
            batch = submission.gateway, submission.message.request.client, submission.start_time
            if answer.sequence <= last_sequences.get(batch, 0):
                yield f"P4: {submission} precedes an earlier request of its batch"
            last_sequences[batch] = answer.sequence
