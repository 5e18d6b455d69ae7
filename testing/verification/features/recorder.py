"""Starts a cluster, runs a scenario beside `bench` and the recorded clients, and records it."""

import collections
import itertools
import json
import math
import os
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from emulation.network import NAMES
from record_files import Violation
from request_fields import find_date

from features import clients, workload
from features.site import Machine, Site

DAY_SECONDS = 24 * 3600
GATEWAY_IDS = (17, 18)
HTTP_CONNECTION_COUNT = 4
MAX_HTTP_LAG_SECONDS = 1
RETRY_SAMPLE_SIZE = 3000
FEED_TIMEOUT_SECONDS = 90
AUDIT_RANGE_COUNT = 6
QUERY_SUBJECTS = ("", "/orders", "/positions")
PERMISSIONS = (
    "account-changes deposits fills loads reference-prices settlements venue-events withdrawals"
)


class Recorder:
    """`options` are those of check_features.py."""

    def __init__(self, options):
        self.options = options
        self.rng = random.Random(options.seed)
        self.record = collections.defaultdict(list)
        self.start_time = time.time()
        self.boundary_time = math.inf
        cores = sorted(os.sched_getaffinity(0))
        self.machines = []
        for index, name in enumerate(NAMES):
            quarter, count = index and (index - 1) % 3 + 1, len(cores) // 4
            own_cores = cores[quarter * count :][:count] if options.dedicated else cores
            self.machines.append(
                Machine(name, options.record_directory, options.launcher, own_cores)
            )
        os.sched_setaffinity(0, cores[: len(cores) // 4] if options.dedicated else cores)
        self.client_machine = self.machines[0]
        self.site = Site(self.machines[1:4], self.record["status"])
        self.gateways, self.passwords = {}, {}
        self.is_loaded = threading.Event()

    def log_step(self, text):
        print(f"{time.time() - self.start_time:6.1f} s {time.strftime('%T')} {text}", flush=True)

    def start_cluster(self, boundary_delay_seconds):
        client_machine = self.client_machine
        hosts = ",".join(server.address for server in self.site.servers)
        client_machine.run_command("init", "--test", "--hosts", hosts)
        path = client_machine.directory / "cluster.toml"
        config = path.read_text()
        if not self.options.dedicated:
            config = config.replace('# profile = "shared"', 'profile = "shared"')
        if boundary_delay_seconds:
            # The zone's offset shifts the whole minute of `time` to the intended second.
            self.boundary_time = int(time.time()) + boundary_delay_seconds
            local_time = time.strftime("%H:%M", time.gmtime(self.boundary_time))
            zone = f"-00:00:{self.boundary_time % 60:02}"
            config += f'\n[end_of_day]\ntime = "{local_time}"\nzone = "{zone}"\n'
        path.write_text(config)
        for server in self.site.servers:
            server.install_directory(client_machine.directory)
        for process in [s.start_command("format", "--host", s.address) for s in self.site.servers]:
            process.wait()
        self.site.start_nodes()
        permissions = [f"--allow-{name}" for name in PERMISSIONS.split()]
        for _, _, name in workload.FIX_SENDERS:
            output = client_machine.run_command("add-client", name, "--accounts=*", *permissions)
            self.passwords[name] = output.strip()
        name, accounts = workload.DROP_COPY_SENDER[2], ",".join(workload.ACCOUNTS)
        output = client_machine.run_command(
            "add-client", name, "--drop-copy", "--accounts", accounts
        )
        self.passwords[name] = output.strip()
        for gateway in GATEWAY_IDS:
            self.start_gateway(gateway)
        self.site.wait_until_active()
        self.subscriber = clients.Subscriber(client_machine, self.record)
        if self.options.traffic != "brokerage":
            # This lists the symbols of `bench`, which the recorded instruments would exclude.
            self._start_bench("brokerage", 100, 1, "1-10").wait()
        self.run_control(["instruments", workload.INSTRUMENTS])
        self._replay_requests(workload.list_setup_requests())

    def start_gateway(self, gateway):
        fix_port, http_port = clients.FIX_PORT_BASE + gateway, clients.HTTP_PORT_BASE + gateway
        options = f"--id={gateway}", f"--fix-port={fix_port}", f"--http-port={http_port}"
        options += f"--listen={clients.GATEWAY_HOST}", "--allow-plaintext"
        self.gateways[gateway] = self.client_machine.start_command(
            "gateway", *options, "--warm-up=0"
        )

    def check_gateways(self):
        for gateway, process in self.gateways.items():
            if process.poll() is not None:
                raise Violation(f"process exit: gateway {gateway} ended with {process.returncode}")

    def run_control(self, words):
        """Repeats an operator command until it succeeds."""
        cause = f"check-{len(self.record['commands'])}"
        if words[0] == "instruments":
            path = self.client_machine.directory / "instruments.csv"
            path.write_text(workload.INSTRUMENT_HEADER + words[1])
            words = ["instruments", path]
        self.repeat_command(self.client_machine, *words, f"--cause={cause}")
        self.record["commands"].append({"cause": cause, "words": list(map(str, words))})

    def repeat_command(self, machine, *words, **options):
        for _ in range(10):
            if not (exit_code := machine.start_command(*words, **options).wait()):
                return
            self.log_step(f"{words[0]} exited with {exit_code}")
            time.sleep(1)
        raise Violation(f"command: {words} failed 10 times on {machine.name}")

    def has_load_for(self, seconds):
        return time.time() + seconds < self.load_start_time + self.options.seconds

    def run_load(self, inject_faults):
        """Calls `inject_faults` under load, and then retries the requests."""
        traffic, seconds = self.options.traffic, self.options.seconds
        if self.boundary_time < math.inf:
            time.sleep(max(0, self.boundary_time - seconds / 2 - time.time()))
        accounts = "11-10000" if traffic == "brokerage" else "11-59000"
        bench = self._start_bench(traffic, self.options.rate, seconds, accounts)
        for line in bench.stdout:
            if "decided" in line:
                break
        self.load_start_time = time.time()
        tomorrow = self.start_time + DAY_SECONDS
        dates = [find_date(tomorrow - age * DAY_SECONDS) for age in (2, 1, 0)]
        times = (
            self.start_time - DAY_SECONDS,
            self.start_time,
            min(self.boundary_time + 1, tomorrow),
        )
        self.fix_clients = {
            sender: clients.FixClient(
                self.record, sender, self.passwords[sender[2]], dict(zip(dates, times))
            )
            for sender in (*workload.FIX_SENDERS, workload.DROP_COPY_SENDER)
        }
        generator = workload.Workload(
            self.options.seed, dates, self.boundary_time - time.time() - 2
        )
        plans = collections.defaultdict(list)
        for item in generator.generate_plan(seconds - 3):
            plans["library" if item[1][0] == "library" else item[1]].append(item)
        self.is_loaded.set()
        with ThreadPoolExecutor(32) as executor:
            tasks = self._start_clients(executor, plans)
            try:
                self.log_step("the load has started")
                inject_faults(self)
                if not self.has_load_for(0):
                    self.record["incidents"].append("coverage: the scenario outlasted the load")
                self.site.wait_until_active()
                self.log_step("all nodes are active")
                output = bench.communicate()[0]
            finally:
                self.is_loaded.clear()
            for task in tasks:
                task.result()
        self.record["bench"] += output.splitlines()
        self.log_step("the load has ended")
        self.check_gateways()
        self._retry_requests()
        self._export_state()

    def save_record(self):
        for name, items in list(self.record.items()):
            with (self.options.record_directory / f"{name}.jsonl").open("w") as file:
                file.writelines(json.dumps(item) + "\n" for item in list(items))

    def _start_bench(self, traffic, rate, seconds, accounts):
        options = f"--traffic={traffic}", f"--rate={rate}", f"--seconds={seconds}", "--warmup=0"
        options += f"--accounts={accounts}", "--gateways=1-14"
        return self.client_machine.start_command("bench", *options, stdout=subprocess.PIPE)

    def _create_http_client(self, sender):
        return clients.HttpClient(self.record, sender, self.passwords[sender[2]])

    def _start_clients(self, executor, plans):
        machine, record = self.client_machine, self.record
        tasks = [executor.submit(clients.replay_plan, machine, record, plans["library"])]
        # The other clients start with the library's first row, so that the plan keeps its order.
        first_request = plans["library"][0][2]
        path = f"accounts/{first_request['account']}/requests/{first_request['id']}"
        probe = self._create_http_client(workload.HTTP_SENDERS[1])
        while probe.exchange_json(path)[0] != 200 and not tasks[0].done():
            time.sleep(0.02)
        start_time = time.time()
        for sender, client in self.fix_clients.items():
            tasks.append(
                executor.submit(self._send_plan, client, plans[sender], start_time, math.inf)
            )
        for sender in workload.HTTP_SENDERS:
            for index in range(HTTP_CONNECTION_COUNT):
                arguments = (
                    plans[sender][index::HTTP_CONNECTION_COUNT],
                    start_time,
                    MAX_HTTP_LAG_SECONDS,
                )
                tasks.append(
                    executor.submit(self._send_plan, self._create_http_client(sender), *arguments)
                )
            tasks.append(executor.submit(self._query_accounts, self._create_http_client(sender)))
        return [*tasks, executor.submit(self._change_controls)]

    def _send_plan(self, client, plan, start_time, max_lag_seconds):
        for offset, _, request in plan:
            delay = start_time + offset - time.time()
            if delay > -max_lag_seconds:
                time.sleep(max(0, delay))
                client.submit_request(request)

    def _query_accounts(self, client):
        rng = random.Random(self.options.seed + client.sender[1])
        while self.is_loaded.is_set():
            client.query_account(rng.choice(workload.ACCOUNTS), rng.choice(QUERY_SUBJECTS))
            if rng.random() < 0.1:
                symbol, price = rng.choice(list(workload.PRICES.items()))
                prices = {symbol: f"{price * rng.uniform(0.99, 1.01):.6f}"}
                client.exchange_json("reference-prices", {"prices": prices})
            time.sleep(0.02)

    def _change_controls(self):
        rng = random.Random(self.options.seed)
        self.run_control(
            ["order-limit", f"--account={workload.ACCOUNTS[22]}", "--max-duplicates=1"]
        )
        while self.is_loaded.is_set():
            self.run_control(workload.draw_command(rng))
            time.sleep(0.5)

    def _replay_requests(self, requests):
        plan = [(0, workload.LIBRARY_SENDERS[0], request) for request in requests]
        clients.replay_plan(self.client_machine, self.record, plan)

    def _retry_requests(self):
        """Repeats all requests through the library, and samples undated and over FIX and HTTP."""
        attempts = list(self.record["attempts"])
        requests = [item["request"] for item in attempts if item["request"]["type"] != "bust"]
        accepted = [
            item["request"]
            for item in attempts
            if (item["answer"] or {}).get("outcome") == "accepted"
        ]
        # Without its date, a request of a dropped date is a new one.
        kept = [
            request for request in accepted if request["trading_day"] >= find_date(self.start_time)
        ]
        sample = self.rng.sample(kept, RETRY_SAMPLE_SIZE)
        self._replay_requests(requests + [request | {"trading_day": 0} for request in sample])
        http_client = self._create_http_client(workload.HTTP_SENDERS[0])
        for request in self.rng.sample(requests, RETRY_SAMPLE_SIZE):
            sender = self.rng.choice(workload.list_senders(request))
            if sender in self.fix_clients:
                self.fix_clients[sender].submit_request(request, is_resend=True)
            elif sender[0] == "http":
                http_client.submit_request(request)
        self.log_step("the requests were retried")

    def _export_state(self):
        output_directory = self.options.record_directory
        self._replay_requests(
            {
                "type": "mass_cancel",
                "account": account,
                "id": f"{workload.ID_PREFIX}last",
                "trading_day": 0,
            }
            for account in workload.ACCOUNTS[::5]
        )
        last_answers = [
            item["answer"] for item in self.record["attempts"][-len(workload.ACCOUNTS[::5]) :]
        ]
        http_client = self._create_http_client(workload.HTTP_SENDERS[0])
        for account, subject in itertools.product(workload.ACCOUNTS, QUERY_SUBJECTS):
            if not http_client.query_account(account, subject):
                raise Violation(f"final state: the query of {account}{subject} failed")
        # `accounts` cannot read the snapshots of testing/next-build.
        if self.site.servers[0].launcher == self.options.launcher:
            self.site.servers[0].run_command(
                *("accounts", "--output", output_directory / "accounts.csv"),
                *("--positions", output_directory / "positions.csv"),
            )
        last_positions = {(answer["partition"], answer["sequence"]) for answer in last_answers}
        deadline = time.monotonic() + FEED_TIMEOUT_SECONDS
        while time.monotonic() < deadline and (
            last_positions - {(row["partition"], row["sequence"]) for row in self.record["feed"]}
            or any(time.time() - client.receive_time < 2 for client in self.fix_clients.values())
        ):
            time.sleep(0.5)
        self.log_step("the feed has caught up")
        self.site.wait_until_active()
        self._export_audit()

    def _export_audit(self):
        """Exports ranges of sequence numbers in parallel, from all sequencers in turn."""
        sample, tasks = self.site.sample_status(), []
        servers = {server.address: server for server in self.site.servers}
        with ThreadPoolExecutor(2 * AUDIT_RANGE_COUNT) as executor:
            for partition in sample["partitions"]:
                number, start = partition["partition"], partition["fork_sequence"] or 0
                nodes = [
                    n
                    for n in sample["nodes"]
                    if (n["partition"], n["role"]) == (number, "sequencer")
                ]
                size = (nodes[0]["applied"] - start) // AUDIT_RANGE_COUNT
                for index in range(AUDIT_RANGE_COUNT):
                    bounds = [f"--from={start + index * size + 1}"]
                    bounds += [f"--to={start + (index + 1) * size}"] * (
                        index < AUDIT_RANGE_COUNT - 1
                    )
                    server = servers[nodes[index % len(nodes)]["host"]]
                    tasks.append(executor.submit(self._read_audit, server, number, bounds))
        self.record["audit"] = [row for task in tasks for row in task.result()]
        self.log_step("the audit was exported")

    def _read_audit(self, server, partition, bounds):
        options = "--format=jsonl", f"--partition={partition}", *bounds
        process = server.start_command("audit", *options, stdout=subprocess.PIPE)
        output = subprocess.run(
            clients.ROW_FILTER, stdin=process.stdout, stdout=subprocess.PIPE, check=False
        )
        if process.wait():
            self.record["incidents"].append(f"audit: {options} on {server.name} is incomplete")
        return [json.loads(line, parse_float=str) for line in output.stdout.splitlines()]
