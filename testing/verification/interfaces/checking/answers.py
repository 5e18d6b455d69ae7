"""Matches the clients' answers with the audit's rows, in both directions."""

import collections
import math
from collections.abc import Iterator

from interfaces.checking.partition_model import Entry, is_recorded
from interfaces.checking.timeline import Timeline, get_row_time
from interfaces.observations import Record, Submission
from interfaces.settings import is_permitted
from request_fields import Request

# Two sequencers' clocks count as agreeing within this tolerance.
CLOCK_TOLERANCE_SECONDS = 1
DATE_REASONS = ("day_expired", "day_not_started")


def is_definite(submission: Submission) -> bool:
    answer = submission.answer
    return answer.outcome in ("accepted", "rejected") or answer.reason in DATE_REASONS


def has_flag_of(entry: Entry, submission: Submission) -> bool:
    return (submission.interface == "fix" and submission.message.is_resend) in entry.resend_flags


class AnswerChecker:
    def __init__(self, record: Record, timeline: Timeline) -> None:
        self._timeline = timeline
        self._changes = record.date_changes
        # By request and gateway.
        self._unmatched: dict[tuple[Request, int], list[Entry]] = collections.defaultdict(list)
        self._expired_entries: list[Entry] = []
        model = timeline.create_model()
        for row in timeline.model_rows:
            entry = model.apply_row(row)
            if entry and not record.is_restored(row):
                self._unmatched[entry.request, row.get("gateway", 0)].append(entry)
                if row["reason"] == "request_expired" and is_recorded(row):
                    self._expired_entries.append(entry)

    def check_submissions(self) -> Iterator[str]:
        attempts = collections.defaultdict(list)
        # Greedy matching of intervals is optimal in the order of their ends.
        for submission in sorted(self._timeline.submissions, key=lambda item: item.end_time):
            key = submission.message.request, submission.gateway
            attempts[key].append(submission)
            if is_definite(submission):
                yield from self._match_answer(submission, self._unmatched[key])
        for key, entries in self._unmatched.items():
            for entry in entries:
                if not any(self._can_cause(submission, entry) for submission in attempts[key]):
                    yield f"refusal: {entry.row} was refused or never sent: {attempts[key]}"
        # The model accepts request_expired for any order, because the audit lacks the flag.
        for entry in self._expired_entries:
            if not any(
                submission.interface == "fix" and self._can_cause(submission, entry)
                for submission in attempts[entry.request, entry.row.get("gateway", 0)]
            ):
                yield f"expiry: {entry.row} follows no undecided FIX attempt"

    def _match_answer(self, submission: Submission, entries: list[Entry]) -> Iterator[str]:
        # An attempt that timed out can have left an equal row within the same sequence bounds.
        for entry in sorted(entries, key=lambda item: not self._has_time_of(item, submission)):
            pairs = zip(submission.answer, entry.answer)
            if (
                all(actual in (None, value) for actual, value in pairs)
                and has_flag_of(entry, submission)
                and self._timeline.is_during(entry.row, submission)
            ):
                if self._has_time_of(entry, submission):
                    entries.remove(entry)
                    return
                if not self._is_outside_calendar(submission):
                    entries.remove(entry)
                    yield f"P13: the time of {entry.row} is outside {submission}"
                    return
        if not self._is_outside_calendar(submission):
            yield f"P1, P2 ({submission.interface}): {submission} matches none of {entries}"

    def _is_outside_calendar(self, submission: Submission) -> bool:
        """A FIX gateway answers by itself for a date whose boundaries it has not received."""
        day = submission.message.request.trading_day
        start_time = next((item.end_time for item in self._changes if item.day == day), math.inf)
        return (
            submission.interface == "fix"
            and submission.answer.reason == "day_not_started"
            and day > self._changes[0].day
            and submission.start_time < start_time
        )

    def _has_time_of(self, entry: Entry, submission: Submission) -> bool:
        """While the clocks move, either offset is right."""
        start_time = submission.start_time - CLOCK_TOLERANCE_SECONDS
        end_time = submission.end_time + CLOCK_TOLERANCE_SECONDS
        end_times = [*(change.end_time for change in self._changes[1:]), math.inf]
        return any(
            start_time <= get_row_time(entry.row) - change.clock_offset <= end_time
            for change, offset_end_time in zip(self._changes, end_times)
            if change.start_time <= end_time and start_time <= offset_end_time
        )

    def _can_cause(self, submission: Submission, entry: Entry) -> bool:
        lower_bound, _ = self._timeline.get_bounds(submission)
        return (
            entry.row["sequence"] > lower_bound
            and is_permitted(entry.request)
            and submission.answer.outcome == "unknown"
            and not is_definite(submission)
            and has_flag_of(entry, submission)
        )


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
        if answer.sequence and not answer.duplicate:
            batch = submission.gateway, submission.message.request.client, submission.start_time
            if answer.sequence <= last_sequences.get(batch, 0):
                yield f"P4: {submission} precedes an earlier request of its batch"
            last_sequences[batch] = answer.sequence
