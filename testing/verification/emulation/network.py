"""A switch that links network namespaces, and filters their packets."""

from emulation.processes import run_command

GATEWAYS = "G"
NAMES = (GATEWAYS, "A", "B", "C", "D", "E", "F")


def get_address(name):
    return f"192.0.2.{NAMES.index(name) + 1}"


def create_network():
    """The caller must be in its own network and mount namespaces."""
    run_command("mount", "--mkdir", "-t", "tmpfs", "none", "/run/netns")
    commands = ["link add switch up type bridge"]
    for name in NAMES:
        commands += [
            f"netns add {name}",
            f"link add port-{name} master switch up type veth peer name eth0 netns {name}",
            f"-n {name} address add {get_address(name)}/24 dev eth0",
            f"-n {name} link set eth0 up",
            f"-n {name} link set lo up",
        ]
    for command in commands:
        run_command("ip", *command.split())
    run_command("nft", "add table netdev faults")
    for name in NAMES:
        hook = f"type filter hook ingress device port-{name} priority 0;"
        run_command("nft", f"add chain netdev faults from_{name} {{ {hook} }}")


def list_rules(sources, destinations, action="drop", percent=100):
    """`action` may name the destination's port as {port}."""
    return [
        f"add rule netdev faults from_{source} ip daddr {get_address(destination)}"
        f" numgen random mod 100 <= {percent - 1} {action.format(port=f'port-{destination}')}"
        for source in sources
        for destination in destinations
        if source != destination
    ]


def list_partition_rules(first_names, second_names):
    return list_rules(first_names, second_names) + list_rules(second_names, first_names)


def list_isolation_rules(names):
    """An isolated machine does not answer ARP either."""
    return list_rules(NAMES, names) + [f"add rule netdev faults from_{name} drop" for name in names]


def set_rules(rules):
    """Replaces all rules atomically."""
    run_command("nft", "-f", "-", input="\n".join(["flush table netdev faults", *rules, ""]))
