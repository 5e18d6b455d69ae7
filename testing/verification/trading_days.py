"""Locates the changes of trading day in the total order."""

from record_files import LOAD, RETRY, Violation, get_result_path

UNEXECUTED_REASONS = ("ambiguous_day", "day_closed", "id_conflict")


class TradingDays:
    """The lowest and highest sequence number at which a request of each day was executed."""

    def __init__(self, directory):
        self.ranges = {}
        for phase in (LOAD, RETRY):
            self._read_results(get_result_path(directory, phase))
        if not self.ranges:
            raise Violation("record: no request was executed")

    def get_possible_days(self, sequence):
        """Returns the earliest and the latest day that can be current at `sequence`."""
        started = [day for day, (first, _) in self.ranges.items() if first <= sequence]
        unfinished = [day for day, (_, last) in self.ranges.items() if last >= sequence]
        earliest = max(started, default=1)
        return earliest, min(unfinished, default=earliest)

    def _read_results(self, path):
        with path.open() as results:
            next(results, None)
            for result in results:
                _, _, reason, _, sequence_text, _, _, day = result.split(",")
                if sequence_text and reason not in UNEXECUTED_REASONS:
                    sequence = int(sequence_text)
                    bounds = self.ranges.setdefault(int(day), [sequence, sequence])
                    if sequence < bounds[0]:
                        bounds[0] = sequence
                    elif sequence > bounds[1]:
                        bounds[1] = sequence
