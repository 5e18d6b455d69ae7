"""Formats the samples of benchmarks/run-soak as a table."""

import statistics
from collections import Counter
from dataclasses import dataclass, field

MIB = 1 << 20
SECTORS_PER_MIB = 2048
ROLES = ("sequencer", "order", "risk", "reply")
THREAD_GROUPS = {"index_workers": "index-", "compilers": r"C[12] Compiler", "collectors": "Z"}


@dataclass
class Minute:
    """The samples of one minute. The increments and gauges are empty until its status request."""

    p99_ms: float = float("nan")
    second_p50s_ms: list = field(default_factory=list)
    second_p99s_ms: list = field(default_factory=list)
    reference_loops_micros: list = field(default_factory=list)
    peaks: Counter = field(default_factory=Counter)
    gauges: Counter = field(default_factory=Counter)
    increments: Counter = field(default_factory=Counter)

    def get_rate(self, name):
        return self.increments[name] / self.increments["seconds"]


def format_latency_cells(minute):
    latencies_ms = {
        "p99_ms": minute.p99_ms,
        "median_second_p50_ms": statistics.median_high(minute.second_p50s_ms),
        "median_second_p99_ms": statistics.median_high(minute.second_p99s_ms),
        "worst_second_p99_ms": max(minute.second_p99s_ms),
    }
    return {name: f"{value:.1f}" for name, value in latencies_ms.items()}


def format_cpu_cells(minute):
    names = (*ROLES, *THREAD_GROUPS, "generator", "idle", "steal")
    cells = {f"{name}_cores": f"{minute.get_rate(name):.2f}" for name in names}
    return cells | {"reference_loop_us": statistics.median_high(minute.reference_loops_micros)}


def format_disk_cells(minute):
    write_count = max(1, minute.increments["log_writes_total"])
    values = {
        "log_write_mean_us": minute.increments["log_write_nanoseconds_total"] / write_count / 1000,
        "disk_reads_per_s": minute.get_rate("reads"),
        "disk_read_mib_per_s": minute.get_rate("read_sectors") / SECTORS_PER_MIB,
        "disk_writes_per_s": minute.get_rate("writes"),
        "disk_write_mib_per_s": minute.get_rate("write_sectors") / SECTORS_PER_MIB,
        "disk_discards": minute.increments["discards"],
        "index_cache_hits_per_s": minute.get_rate("index_cached_reads_total"),
        "index_cache_misses_per_s": minute.get_rate("index_blocking_reads_total"),
        "decision_cache_misses_per_s": minute.get_rate("decisions_blocking_reads_total"),
        "reclaimed_pages_per_s": minute.get_rate("pgsteal_file"),
        "compaction_stalls": minute.increments["compact_stall"],
        "major_page_faults": minute.increments["pgmajfault"],
    }
    return {name: round(value) for name, value in values.items()}


def format_size_cells(minute):
    return {name: round(value) for name, value in sorted({**minute.gauges, **minute.peaks}.items())}


def print_row(name, cells):
    print(f"{name:<28}", *(f"{cell:>6}" for cell in cells))


def print_table(minutes):
    formatters = (format_latency_cells, format_cpu_cells, format_disk_cells, format_size_cells)
    for format_cells in formatters:
        columns = [format_cells(minute) for minute in minutes if minute.increments]
        print()
        print_row("minute", range(1, len(columns) + 1))
        for name in dict.fromkeys(name for column in columns for name in column):
            print_row(name, (column.get(name, "-") for column in columns))


def print_events(name, counts):
    causes = (f"({count} x {cause})" for cause, count in counts.most_common(4))
    print(f"{name}={counts.total()}", *causes)
