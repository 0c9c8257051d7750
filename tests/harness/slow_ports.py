"""A slow network on one machine."""

import itertools
import subprocess
from collections.abc import Iterable

# Runs a command with a loopback of its own, which `slow_ports` may then shape.
OWN_NETWORK = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]


def slow_ports(ports: Iterable[int], mbit: float) -> None:
    """Caps each of these loopback ports, each way. Only for a process under OWN_NETWORK."""
    commands = ["qdisc add dev lo root handle 1: htb"]
    for number, (port, end) in enumerate(itertools.product(ports, ("dport", "sport")), 1):
        commands += [
            f"class add dev lo parent 1: classid 1:{number} htb rate {mbit}mbit quantum 65536",
            f"filter add dev lo parent 1: protocol ip u32 match ip {end} {port} 0xffff"
            f" flowid 1:{number}",
        ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)
