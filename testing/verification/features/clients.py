"""The recorded clients. Each appends what it sends and receives to the lists of a `record`."""

import base64
import contextlib
import csv
import json
import socket
import subprocess
import threading
import time
from http.client import HTTPConnection, HTTPException

from emulation.network import GATEWAYS, get_address
from interfaces.recording.fix_session import format_time, frame_body

from features.workload import ID_PREFIX, SYMBOL_PREFIX

GATEWAY_HOST = get_address(GATEWAYS)
FIX_PORT_BASE, HTTP_PORT_BASE = 9800, 8000
SOCKET_TIMEOUT_SECONDS = 60
COLUMNS = (
    "time_us gateway type account id trading_day symbol side quantity price amount order_id"
    " order_day order_type time_in_force account_type account_status reject_subject"
).split()
HTTP_PATHS = {
    **{"open_account": "accounts", "set_account_status": "account-statuses"},
    **{"set_balance": "balances", "set_position": "positions"},
}
FIX_TYPES = {"order": "D", "cancel": "F", "replace": "G", "mass_cancel": "q"}
FIX_TAGS = {
    **{"account": 1, "id": 11, "order_id": 41, "symbol": 55, "side": 54, "quantity": 38},
    **{"price": 44, "order_type": 40, "time_in_force": 59},
}
FIX_CODES = {
    "buy": 1,
    "sell": 2,
    "sell_short": 5,
    "market": 1,
    "limit": 2,
    "day": 0,
    "gtc": 1,
    "ioc": 3,
}
# Selects the recorded clients' rows and the commands from the feed or the audit.
ROW_FILTER = [
    *("grep", "--line-buffered", "-F", "-e", f'"id":"{ID_PREFIX}', "-e", '"operator"'),
    *("-e", f'"symbol":"{SYMBOL_PREFIX}', "-e", '"end_of_day"'),
]


def add_attempt(record, sender, request, start_time, answer):
    attempt = dict(zip(("interface", "gateway", "client"), sender))
    times = {"start_time": start_time, "end_time": time.time()}
    record["attempts"].append(attempt | times | {"request": request, "answer": answer})


def replay_plan(machine, record, plan):
    """Sends (offset in seconds, sender, request) through the client library."""
    requests_path, results_path = (machine.directory / name for name in ("in.csv", "out.csv"))
    with requests_path.open("w") as file:
        writer = csv.DictWriter(file, COLUMNS)
        writer.writeheader()
        for offset, sender, request in plan:
            writer.writerow(request | {"time_us": int(offset * 1e6), "gateway": sender[1]})
    results_path.unlink(missing_ok=True)
    start_time = time.time()
    machine.start_command("replay", requests_path, "--output", results_path, "--take-over").wait()
    with results_path.open() as file:
        for (offset, sender, request), result in zip(plan, csv.DictReader(file), strict=True):
            answer = {name: int(result[name] or 0) for name in ("partition", "sequence")}
            answer |= {"outcome": result["outcome"], "reason": result["reason"]}
            answer["duplicate"] = result["duplicate"] == "true"
            add_attempt(record, sender, request, start_time + offset, answer)


class HttpClient:
    def __init__(self, record, sender, password):
        self.record, self.sender = record, sender
        credentials = base64.b64encode(f"{sender[2]}:{password}".encode()).decode()
        self.headers = {"Authorization": f"Basic {credentials}", "Content-Type": "application/json"}
        port = HTTP_PORT_BASE + sender[1]
        self.connection = HTTPConnection(GATEWAY_HOST, port, timeout=SOCKET_TIMEOUT_SECONDS)

    def exchange_json(self, path, body=None):
        """Returns the status and the response, or None and {} if the connection failed."""
        try:
            content = body and json.dumps(body)
            self.connection.request("POST" if body else "GET", f"/v1/{path}", content, self.headers)
            response = self.connection.getresponse()
            return response.status, json.loads(response.read(), parse_float=str)
        except (OSError, HTTPException):
            self.connection.close()
            return None, {}

    def submit_request(self, request):
        body, start_time = dict(request), time.time()
        kind = body.pop("type")
        status, answer = self.exchange_json(
            HTTP_PATHS.get(kind, kind.replace("_", "-") + "s"), body
        )
        if "outcome" not in answer:
            is_unknown = status in (None, 503, 504)
            answer = {
                "outcome": "unknown" if is_unknown else "error",
                "reason": f"{status} {answer}",
            }
        add_attempt(self.record, self.sender, request, start_time, answer)

    def query_account(self, account, subject):
        """`subject` is "", "/orders" or "/positions". Returns whether it was answered."""
        reading = {"account": account, "subject": subject, "start_time": time.time()}
        status, fields = self.exchange_json(f"accounts/{account}{subject}")
        if status == 200 and "next_cursor" not in fields:
            self.record["readings"].append(reading | {"end_time": time.time(), "fields": fields})
        return status == 200


class FixClient:
    """A FIX 4.4 session that keeps its sequence numbers, and its messages, across connections."""

    def __init__(self, record, sender, password, transact_times):
        self.record, self.sender, self.password = record, sender, password
        self.transact_times = transact_times
        self.sent_messages, self.early_messages = [], {}
        self.next_number = 1
        self.connection = None
        self.lock = threading.RLock()
        self.receive_time = time.time()
        threading.Thread(target=self._run_connections, daemon=True).start()

    def submit_request(self, request, is_resend=False):
        fields = {97: "Y"} if is_resend else {}
        for name, tag in FIX_TAGS.items():
            if name in request:
                fields[tag] = FIX_CODES.get(request[name], request[name])
        fields |= {"replace": {40: 2}, "mass_cancel": {530: 7}}.get(request["type"], {})
        fields[60] = format_time(self.transact_times[request["trading_day"]])
        add_attempt(self.record, self.sender, request, time.time(), None)
        self._send_message(FIX_TYPES[request["type"]], fields)

    def _send_message(self, message_type, fields):
        with self.lock:
            self.sent_messages.append((message_type, fields, format_time(time.time())))
            self._write_message(len(self.sent_messages), message_type, fields)

    def _write_message(self, number, message_type, fields):
        header = {35: message_type, 49: self.sender[2], 56: "ORDERPIPE", 34: number}
        pairs = (header | {52: format_time(time.time())} | fields).items()
        with contextlib.suppress(OSError):
            if self.connection:
                body = "".join(f"{tag}={value}\x01" for tag, value in pairs)
                self.connection.sendall(frame_body(body.encode()))

    def _run_connections(self):
        while True:
            with contextlib.suppress(OSError):
                with socket.create_connection(
                    (GATEWAY_HOST, FIX_PORT_BASE + self.sender[1])
                ) as peer:
                    with self.lock:
                        self.connection, self.early_messages = peer, {}
                        self._send_message("A", {98: 0, 108: 999, 554: self.password})
                    self._read_messages(peer)
            self.connection = None
            time.sleep(0.2)

    def _read_messages(self, peer):
        rest, message = b"", {}
        while data := peer.recv(1 << 16):
            *fields, rest = (rest + data).split(b"\x01")
            for field in fields:
                tag, _, value = field.decode().partition("=")
                message[tag] = value
                if tag == "10":
                    self._handle_message(message)
                    message = {}

    def _handle_message(self, message):
        self.receive_time = time.time()
        number = int(message["34"])
        if message["35"] == "1":
            self._send_message("0", {112: message["112"]})
        elif message["35"] == "2":
            self._resend_messages(int(message["7"]), int(message["16"]))
        if number < self.next_number:
            if message.get("43") != "Y":
                self.record["incidents"].append(f"FIX session: MsgSeqNum is too low in {message}")
            return
        if number > self.next_number and not self.early_messages:
            self._send_message("2", {7: self.next_number, 16: 0})
        self.early_messages[number] = message
        while message := self.early_messages.pop(self.next_number, None):
            self.next_number = int(message["36"]) if message["35"] == "4" else self.next_number + 1
            self.record["reports"].append(message | {"client": self.sender[2], "time": time.time()})
        self.early_messages = {n: m for n, m in self.early_messages.items() if n > self.next_number}

    def _resend_messages(self, first_number, last_number):
        with self.lock:
            for number in range(first_number, (last_number or len(self.sent_messages)) + 1):
                message_type, fields, sending_time = self.sent_messages[number - 1]
                if message_type not in FIX_TYPES.values():
                    message_type, fields = "4", {123: "Y", 36: number + 1}
                self._write_message(number, message_type, {43: "Y", 122: sending_time} | fields)


class Subscriber:
    """Runs `follow`, and resumes it from the last recorded position whenever it is killed."""

    def __init__(self, machine, record):
        self.machine, self.record, self.process = machine, record, None
        threading.Thread(target=self._follow_feed, daemon=True).start()

    def _follow_feed(self):
        options = []
        while True:
            self.process = self.machine.start_command(
                "follow", "--positions", *options, stdout=subprocess.PIPE
            )
            with subprocess.Popen(
                ROW_FILTER, stdin=self.process.stdout, stdout=subprocess.PIPE
            ) as grep:
                for line in grep.stdout:
                    if line.endswith(b"}\n"):
                        row = json.loads(line, parse_float=str)
                        options = ["--after", row.pop("position")]
                        self.record["feed"].append(row)
            if self.process.wait() > 0:
                self.record["incidents"].append(
                    f"feed: follow exited with {self.process.returncode}"
                )
                return
