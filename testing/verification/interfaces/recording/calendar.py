"""The cluster's time and dates. A date ends because the recorder moves all clocks to its end."""

import time

from request_fields import find_date

DAY_SECONDS = 24 * 3600
# A clock that jumps two days ahead passes the first boundary.
FIRST_BOUNDARY_DELAY_SECONDS = 6 * 3600
# The next date accepts requests during this time, in which the sequencers confirm the move.
EARLY_START_SECONDS = 8


class Calendar:
    def __init__(self) -> None:
        self.clock_offset = 0
        first_boundary = int(time.time()) // 60 * 60 + FIRST_BOUNDARY_DELAY_SECONDS
        # After 00:00 UTC of a date, until its end.
        self._boundary_seconds = first_boundary % DAY_SECONDS or DAY_SECONDS

    def format_boundary(self) -> str:
        return time.strftime("%H:%M", time.gmtime(self._boundary_seconds))

    def get_time(self) -> float:
        return time.time() + self.clock_offset

    def find_day(self, cluster_time: float) -> int:
        return find_date(cluster_time - self._boundary_seconds + DAY_SECONDS)

    def move_to_boundary(self) -> None:
        remaining_seconds = (self._boundary_seconds - int(self.get_time())) % DAY_SECONDS
        self.clock_offset += remaining_seconds - EARLY_START_SECONDS
