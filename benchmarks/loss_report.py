"""Reads run-loss's merged logs from standard input, and prints each fault's membership changes."""

import dataclasses
import datetime
import re
import sys

ROLES = ("sequencer", "order", "risk", "reply")
MAX_EJECTION_SECONDS = 2
CHANGE_PATTERN = re.compile(r"Batch (\d+): (\S+) (?:readmitted|ejected for (\w+))")


@dataclasses.dataclass
class Fault:
    name: str
    start_seconds: float
    lossy_nodes: set[str]
    is_active: bool = True
    ejection_seconds: dict[str, float] = dataclasses.field(default_factory=dict)
    problems: list[str] = dataclasses.field(default_factory=list)

    def record_change(self, node: str, cause: str | None, time_seconds: float) -> None:
        delay_seconds = time_seconds - self.start_seconds
        if cause and node in self.lossy_nodes:
            self.ejection_seconds.setdefault(node, delay_seconds)
        elif cause:
            self.problems.append(f"{node} ejected for {cause} at {delay_seconds:.2f} s")
        elif self.is_active and node in self.ejection_seconds:
            self.problems.append(f"{node} readmitted at {delay_seconds:.2f} s")

    def find_problems(self) -> list[str]:
        return self.problems + [
            f"{node} not ejected in time"
            for node in sorted(self.lossy_nodes)
            if self.ejection_seconds.get(node, float("inf")) > MAX_EJECTION_SECONDS
        ]


def read_faults() -> list[Fault]:
    faults: list[Fault] = []
    seen_changes = set()
    for line in sys.stdin:
        if not re.match(r"\d{4}-", line):
            continue
        time_text, event, *arguments = line.split()
        time_seconds = datetime.datetime.fromisoformat(time_text.replace("Z", "+00:00")).timestamp()
        change = CHANGE_PATTERN.search(line)
        if event == "FAULT":
            name, role, server = arguments
            roles = ROLES if role == "all" else (role,)
            faults.append(Fault(name, time_seconds, {f"{each}-{server}" for each in roles}))
        elif event == "END":
            faults[-1].is_active = False
        elif faults and change and change.groups() not in seen_changes:
            seen_changes.add(change.groups())
            faults[-1].record_change(change[2], change[3], time_seconds)
    return faults


def main() -> int:
    faults = read_faults()
    for fault in faults:
        times = ", ".join(f"{node} {seconds:.2f} s" for node, seconds in fault.ejection_seconds.items())
        print("; ".join([f"{fault.name}: {times}", *fault.find_problems()]))
    return int(any(fault.find_problems() for fault in faults))


if __name__ == "__main__":
    sys.exit(main())
