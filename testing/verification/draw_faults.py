#!/usr/bin/env python3
"""Prints a fault schedule with a random order, random targets and random times."""

import argparse
import random
from typing import NamedTuple


class FaultKind(NamedTuple):
    name: str
    expectation: str
    min_duration_seconds: int = 4
    recovery_seconds: int = 9


# README.md defines the names.
KINDS = (
    FaultKind("kill-replicas", "no_pause"),
    FaultKind("pause-replicas", "no_pause"),
    FaultKind("kill-machine", "failover", recovery_seconds=11),
    FaultKind("pause-machine", "failover"),
    FaultKind("power-loss", "failover", recovery_seconds=11),
    FaultKind("isolate", "failover"),
    FaultKind("block-outbound", "failover"),
    FaultKind("block-inbound", "failover"),
    FaultKind("cut-from-servers", "failover"),
    FaultKind("packet-loss", "loss_ejection"),
    FaultKind("slow-disk", "failover"),
    FaultKind("full-disk", "failover"),
    FaultKind("old-disk", "failover", recovery_seconds=20),
    FaultKind("corrupt-disk", "failover", recovery_seconds=24),
    FaultKind("kill-other-machines", "outage", recovery_seconds=11),
    FaultKind("isolate-all", "outage"),
    FaultKind("end-of-day-with-random-kills", "recovery", 12, recovery_seconds=20),
    FaultKind("refill-after-power-loss", "replacement", 25, recovery_seconds=18),
    FaultKind("refill-after-isolation", "replacement", 25, recovery_seconds=18),
)
# These come last: the first moves the remaining slots to a machine that a refill has vacated.
FINAL_KINDS = (
    FaultKind("replace", "replacement", 35),
    FaultKind("power-loss-all", "outage", recovery_seconds=15),
)
FIRST_START_SECONDS = 8
MAX_EXTRA_DURATION_SECONDS = 3


def draw_rows(generator):
    servers = ["A", "B", "C"]
    start = FIRST_START_SECONDS
    for kind in (*generator.sample(KINDS, len(KINDS)), *FINAL_KINDS):
        host = generator.choice(servers)
        end = start + kind.min_duration_seconds + generator.randint(0, MAX_EXTRA_DURATION_SECONDS)
        yield kind.name, start, end, kind.expectation, host
        start = end + kind.recovery_seconds
        if kind.name.startswith("refill"):
            servers.remove(host)
    yield "none", start, start + 1, "no_pause", ""


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, required=True)
    generator = random.Random(parser.parse_args().seed)
    print("name,start_time,end_time,expectation,host")
    for row in draw_rows(generator):
        print(*row, sep=",")


if __name__ == "__main__":
    main()
