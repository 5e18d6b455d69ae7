"""Each scenario uses one feature under load, with faults in its middle."""

import contextlib
import itertools
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from typing import NamedTuple

from emulation import network
from emulation.processes import run_command
from record import LAUNCHER
from record_files import Violation

from features.site import Site

FAULT_SECONDS = 2.5


def kill_servers(recorder, *servers, loses_memory=False, loses_disk=False):
    names = [server.name for server in servers]
    recorder.log_step(f"kill {names}, {loses_memory=}, {loses_disk=}")
    for server in servers:
        server.kill_nodes()
    time.sleep(FAULT_SECONDS)
    for server in servers:
        if loses_memory:
            server.clear_shared_memory()
        if loses_disk:
            shutil.rmtree(server.directory / "data")
        server.start_nodes()


def pause_servers(recorder, *servers):
    recorder.log_step(f"pause {[server.name for server in servers]}")
    for server in servers:
        server.send_signal(signal.SIGSTOP)
    time.sleep(FAULT_SECONDS)
    for server in servers:
        server.send_signal(signal.SIGCONT)


def isolate_server(recorder, server):
    """Cuts it off from all machines, or in one direction, or only from the other servers."""
    names = [server.name]
    choices = {
        "all traffic": network.list_partition_rules(names, network.NAMES),
        "the inbound traffic": network.list_rules(network.NAMES, names),
        "the outbound traffic": network.list_rules(names, network.NAMES),
        "the servers' traffic": network.list_partition_rules(names, network.NAMES[1:]),
    }
    description, rules = recorder.rng.choice(list(choices.items()))
    recorder.log_step(f"drop {description} of {server.name}")
    network.set_rules(rules)
    time.sleep(FAULT_SECONDS)
    network.set_rules([])


def inject_any_fault(recorder, server):
    recorder.rng.choice([kill_servers, pause_servers, isolate_server])(recorder, server)


def kill_clients(recorder):
    gateway = recorder.rng.choice(list(recorder.gateways))
    recorder.log_step(f"kill gateway {gateway} and the subscriber")
    recorder.check_gateways()
    recorder.subscriber.process.kill()
    recorder.gateways[gateway].kill()
    recorder.gateways[gateway].wait()
    recorder.start_gateway(gateway)


def start_until_logged(recorder, machine, words, text):
    """Starts a command, and returns its process when it has ended or a sequencer logs `text`."""
    directories = [server.log_directory for server in recorder.site.servers]
    paths = [path for directory in directories for path in directory.glob("sequencer-*.log")]
    with contextlib.ExitStack() as stack:
        logs = [stack.enter_context(path.open()) for path in paths]
        for log in logs:
            log.read()
        process = machine.start_command(*words, stdout=subprocess.PIPE)
        while process.poll() is None and not any(text in log.read() for log in logs):
            time.sleep(0.001)
    if process.returncode is not None:
        recorder.record["incidents"].append(
            f"coverage: {words[0]} ended before the log had {text!r}"
        )
    return process


def finish_command(recorder, machine, words, process):
    """Repeats the command unless `process` succeeds."""
    output = process.communicate()[0]
    recorder.log_step(f"{words[0]} exited with {process.returncode}: {output!r}")
    if process.returncode:
        recorder.repeat_command(machine, *words)


def run_failovers(recorder):
    site = recorder.site
    kill_servers(recorder, site.wait_until_active()[0])
    kill_clients(recorder)
    pause_servers(recorder, site.wait_until_active()[0])
    isolate_server(recorder, site.wait_until_active()[0])
    while (servers := site.wait_until_active()) and recorder.has_load_for(20):
        kill_clients(recorder)
        inject_any_fault(recorder, recorder.rng.choice(servers[:2]))
    recorder.log_step("kill one replica of each stage, on three machines")
    for server, role in zip(servers, ("order", "risk", "reply")):
        server.send_signal(signal.SIGKILL, f"{role}-*")


def run_outages(recorder):
    site = recorder.site
    pause_servers(recorder, *site.wait_until_active()[1:])
    kill_servers(recorder, *site.wait_until_active()[:2])
    kill_servers(recorder, site.wait_until_active()[0], loses_memory=True, loses_disk=True)
    servers = site.wait_until_active()
    kill_clients(recorder)
    kill_servers(recorder, *servers, loses_memory=True)
    while (servers := site.wait_until_active()) and recorder.has_load_for(15):
        pause_servers(recorder, *recorder.rng.sample(servers, 2))


def run_date_change(recorder):
    leader = recorder.site.wait_until_active()[0]
    delay = recorder.boundary_time + recorder.rng.uniform(-0.03, 0.03) - time.time()
    if delay < 0:
        raise Violation(f"coverage: the date ended {-delay:.1f} s before the fault")
    time.sleep(delay)
    kill_servers(recorder, leader)
    kill_clients(recorder)
    inject_any_fault(recorder, recorder.site.wait_until_active()[0])


def run_split(recorder):
    site, new_servers = recorder.site, recorder.machines[4:]
    for server in new_servers:
        server.install_directory(recorder.client_machine.directory, ("logs", "fix-sessions"))
        server.start_nodes()
    leader, _, machine = site.wait_until_active()
    words = "split", "--partition=0", "--hosts", ",".join(server.address for server in new_servers)
    process = start_until_logged(recorder, machine, words, "may copy")
    time.sleep(recorder.rng.uniform(1, 4))
    process.kill()
    inject_any_fault(recorder, leader)
    process = start_until_logged(recorder, machine, words, "is split from")
    inject_any_fault(recorder, recorder.rng.choice(new_servers))
    finish_command(recorder, machine, words, process)
    site.servers += new_servers
    kill_clients(recorder)
    inject_any_fault(recorder, site.wait_until_active()[0])


def build_next_version(recorder):
    """Installs the build of testing/next-build, which supports version 2."""
    source, target = (
        recorder.options.launcher.parent,
        recorder.options.record_directory / "next-build",
    )
    shutil.copytree(source / "scripts", target / "scripts")
    shutil.copytree(
        next(path for path in (source / "lib", source / "target/lib") if path.exists()),
        target / "lib",
    )
    shutil.copy(source / "orderpipe", target)
    services = target / "classes/META-INF/services"
    services.mkdir(parents=True)
    (services / "dev.orderpipe.node.NodeHooks").write_text("dev.orderpipe.nextbuild.NextBuild\n")
    java = run_command(source / "scripts/find-java").strip()
    class_path = run_command(source / "scripts/print-class-path", target / "lib").strip()
    sources = (LAUNCHER.parent / "testing/next-build/src/main").rglob("*.java")
    run_command(f"{java}c", "-proc:none", "-cp", class_path, "-d", target / "classes", *sources)
    run_command(
        f"{java[:-4]}jar", "-cf", target / "lib/next-build.jar", "-C", target / "classes", "."
    )
    run_command(target / "scripts/build-class-archive", target / "lib", stderr=subprocess.DEVNULL)


def run_upgrade(recorder):
    site = recorder.site
    for index, server in enumerate(site.wait_until_active()):
        server.launcher = recorder.options.record_directory / "next-build/orderpipe"
        words = "restart", "--host", server.address
        process = server.start_command(*words, stdout=subprocess.PIPE)
        if index == 1:
            time.sleep(recorder.rng.uniform(2, 4))
            process.kill()
            kill_servers(recorder, server)
        else:
            finish_command(recorder, server, words, process)
    leader, _, machine = site.wait_until_active()
    process = start_until_logged(recorder, machine, ["activate-version"], "ersion 2")
    kill_servers(recorder, leader)
    site.wait_until_active()
    finish_command(recorder, machine, ["activate-version"], process)
    if {node["active_version"] for node in site.sample_status()["nodes"]} != {2}:
        raise Violation("upgrade: a node's active_version is not 2 after activate-version")


def run_rotations(recorder):
    site = recorder.site
    for inject_fault in (kill_servers, inject_any_fault):
        leader, _, machine = site.wait_until_active()
        old_key = (leader.directory / "keys/node.key").read_bytes()
        process = start_until_logged(recorder, machine, ["rotate-keys"], "activate generation")
        time.sleep(recorder.rng.choice([0, 0, 0.3, 2.9]))
        inject_fault(recorder, leader)
        # A command does not fetch its new key, and its old one would delay the retirement.
        key_path = recorder.client_machine.directory / "keys/operator.key"
        shutil.copy(machine.directory / "keys/operator.key", key_path.with_suffix(".new"))
        key_path.with_suffix(".new").replace(key_path)
        finish_command(recorder, machine, ["rotate-keys"], process)
        site.wait_until_active()
        keys = {(server.directory / "keys/node.key").read_bytes() for server in site.servers}
        if old_key in keys:
            raise Violation("rotation: a server still has its old node.key")
    kill_clients(recorder)


def create_standby(recorder):
    servers, machine = recorder.machines[4:], recorder.site.servers[0]
    directory = machine.directory.with_name("standby")
    machine.run_command(
        "standby", directory, "--hosts", ",".join(server.address for server in servers)
    )
    for server in servers:
        server.install_directory(directory)
    recorder.standby = Site(servers, recorder.record["status"])
    recorder.standby.start_nodes()


def run_switchovers(recorder):
    """The fault hits the primary's leader, or in every second and third of four the standby's."""
    for index in itertools.count():
        if index >= 2 and not recorder.has_load_for(25):
            break
        leaders = [site.wait_until_active()[0] for site in (recorder.site, recorder.standby)]
        machine = next(server for server in recorder.site.servers if server not in leaders)
        words = "switchover", recorder.standby.servers[0].directory
        process = start_until_logged(recorder, machine, words, "is sealed")
        inject_any_fault(recorder, leaders[index % 4 in (1, 2)])
        finish_command(recorder, machine, words, process)
        recorder.site, recorder.standby = recorder.standby, recorder.site
    kill_clients(recorder)


class Scenario(NamedTuple):
    inject_faults: Callable
    traffic: str
    load_seconds: int
    prepare: Callable | None = None
    boundary_delay_seconds: int = 0


SCENARIOS = {
    "failovers": Scenario(run_failovers, "brokerage", 55),
    "outages": Scenario(run_outages, "standard", 70),
    "date": Scenario(run_date_change, "standard", 45, boundary_delay_seconds=60),
    "split": Scenario(run_split, "standard", 75),
    "upgrade": Scenario(run_upgrade, "standard", 70, build_next_version),
    "rotation": Scenario(run_rotations, "brokerage", 60),
    "switchover": Scenario(run_switchovers, "standard", 50, create_standby),
}
