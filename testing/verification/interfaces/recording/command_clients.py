"""Clients that use the commands `submit`, `account` and `replay`."""

import csv
import json
import tempfile
import time
from pathlib import Path

from interfaces.observations import Answer, Message, Query, parse_answer
from interfaces.recording.client import NO_ANSWER, Client, format_message
from interfaces.recording.cluster import REQUEST_TIMEOUT_SECONDS
from record_files import REQUEST_HEADER

TIMEOUT_OPTION = f"--timeout={REQUEST_TIMEOUT_SECONDS}"
ROW_INTERVAL_US = 2000


def write_request_file(path: Path, gateway: int, messages: list[Message]) -> None:
    with path.open("w", newline="") as output:
        writer = csv.DictWriter(output, [*REQUEST_HEADER.strip().split(","), "order_day"])
        writer.writeheader()
        for index, message in enumerate(messages):
            schedule = {"time_us": index * ROW_INTERVAL_US, "gateway": gateway}
            writer.writerow(schedule | format_message(message))


def parse_result(row: dict[str, str]) -> Answer:
    values = {name: json.loads(row[name]) for name in Answer._field_defaults if row[name]}
    return Answer(row["outcome"], row["reason"], **values)


class SubmitClient(Client):
    interface = "submit"

    def send_messages(self, messages: list[Message]) -> list[Answer]:
        fields = format_message(*messages)
        request_type = fields.pop("type").replace("_", "-")
        options = [f"--{name.replace('_', '-')}={value}" for name, value in fields.items()]
        options += ["--json", TIMEOUT_OPTION]
        output = self.cluster.run_command("submit", request_type, *options).stdout
        return [parse_answer(json.loads(output)) if output else NO_ANSWER]

    def send_query(self, query: Query) -> None:
        start_time = time.time()
        process = self.cluster.run_command("account", query.account, "--json", TIMEOUT_OPTION)
        if process.returncode == 0:
            fields = json.loads(process.stdout)
            self.record_reading(start_time, query, fields, fields.pop("sequence"))


class ReplayClient(SubmitClient):
    interface = "replay"
    max_batch_size = 1000

    def send_messages(self, messages: list[Message]) -> list[Answer]:
        with tempfile.TemporaryDirectory(dir=self.cluster.output_directory) as directory:
            request_file, result_file = Path(directory, "requests"), Path(directory, "results")
            write_request_file(request_file, self.gateway, messages)
            options = f"--output={result_file}", TIMEOUT_OPTION
            self.cluster.run_command("replay", request_file, *options)
            if not result_file.exists():
                return [Answer("refused", "not_connected")] * len(messages)
            with result_file.open(newline="") as results:
                return [parse_result(row) for row in csv.DictReader(results)]
