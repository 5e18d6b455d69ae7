"""Shows that the memory limit depends on the role, and only for the order stage on the load."""

import contextlib
import io
import unittest

from check_memory import MIB, find_memory_violations


def count_violations(name, peaks_mib, request_count):
    samples = [{"name": name, "peak_bytes": peak_mib * MIB} for peak_mib in peaks_mib]
    with contextlib.redirect_stdout(io.StringIO()):
        return len(find_memory_violations(samples, request_count))


class CheckMemoryTest(unittest.TestCase):
    def test_rejects_peak_of_an_earlier_process(self):
        self.assertEqual(0, count_violations("risk-1", [150, 150], 0))
        self.assertEqual(1, count_violations("risk-1", [2000, 150], 0))

    def test_permits_growth_of_the_index_only(self):
        self.assertEqual(1, count_violations("order-1", [2000], 0))
        self.assertEqual(0, count_violations("order-1", [2000], 10**9))
        self.assertEqual(1, count_violations("reply-1", [2000], 10**9))
