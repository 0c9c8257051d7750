#!/usr/bin/python3
"""The main job as fleet.py runs it, on one machine. It needs root.

Each host is a network namespace whose port is capped each way. Rates, links and ports all shrink
by --scale, so the times are those of the full size, and so is the tail that short ports cause. The
report's shares of processor time are the whole machine's, and round trips are not lengthened.
"""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from fleet_site import host_of, read_fleet  # noqa: E402
from harness import Cluster, wait_until  # noqa: E402

FLEET = [sys.executable, "-B", str(Path(__file__).with_name("fleet.py"))]
# When the script ends, so does all that it has started.
APART = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
SETTINGS = ["budget.catch_up=fastest", "link.share=0.98", "office.replace_after=10s"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--substations", type=int, default=2)
    parser.add_argument("--office", type=int, default=3, help="nodes; the full size has 1.5 each")
    parser.add_argument("--scale", type=int, default=20)
    parser.add_argument("--port-mb", type=float, default=280, help="a second, at full size")
    parser.add_argument("--withhold", type=float, nargs="*", default=[], help="of the first nodes")
    parser.add_argument(
        "--running", type=float, default=100, help="seconds before the links return"
    )
    parser.add_argument("--watch", type=float, default=110, help="and after it, at least")
    parser.add_argument("--lose-node", action="store_true", help="afterward, and time the copying")
    parser.add_argument("--dir", help="where to make the run's folder, which is then removed")
    parser.add_argument("--out", type=Path, required=True, help="for logs and measurements")
    return parser.parse_args()


def run(command: str, inside: Iterable[str] = ()) -> None:
    subprocess.run([*inside, *command.split()], check=True)


def add_host(number: int, port_mbit: float) -> tuple[str, list[str]]:
    """Gives its address, and the words that run a command on it."""
    holder = subprocess.Popen(
        ["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE
    )
    assert holder.stdout and holder.stdout.readline()
    address, inside = f"10.0.0.{number}", ["nsenter", f"--target={holder.pid}", "--net"]
    cap = f"root tbf rate {port_mbit}mbit burst 128kb latency 50ms"
    run(f"ip link add name to{number} type veth peer name port netns {holder.pid}")
    run(f"ip link set dev to{number} master switch up")
    run(f"tc qdisc add dev to{number} {cap}")
    run(f"tc qdisc add dev port {cap}", inside)
    run(f"ip address add {address}/24 dev port", inside)
    for device in ("lo", "port"):
        run(f"ip link set dev {device} up", inside)
    return address, inside


def received_bytes(hosts: list[str]) -> list[int]:
    """What the switch has passed to each."""
    rows = (row.replace(":", " ").split() for row in Path("/proc/net/dev").read_text().splitlines())
    sent = {row[0]: row[9] for row in rows if row[0].startswith("to")}
    return [int(sent["to" + host.rpartition(".")[2]]) for host in hosts]


def time_replacement(options: argparse.Namespace, fleet: Cluster) -> None:
    """From the moment at which a first new replica copies, until all chains have three again."""
    lost = fleet.office.pop()
    [pid_file] = (options.out / host_of(lost)).glob("office-*.pid")
    os.kill(int(pid_file.read_text()), signal.SIGKILL)

    def replicas() -> list[dict[str, str]]:
        return [one for c in fleet.office[0].status()["chains"] for one in c["replica_details"]]

    wait_until(lambda: any(one["state"] == "joining" for one in replicas()), "a new replica", 120)
    hosts = list(map(host_of, fleet.office))
    began, before = time.monotonic(), received_bytes(hosts)
    wait_until(lambda: all(one["state"] == "open" for one in replicas()), "the copies", 900)
    took = time.monotonic() - began
    port_bytes = took * options.port_mb * 1e6 / options.scale
    shares = [f"{(now - was) / port_bytes:.0%}" for was, now in zip(before, received_bytes(hosts))]
    print(f"a lost node's chains were copied in {took:.1f} s; of each port that took", *shares)


def run_job(options: argparse.Namespace, folder: Path) -> None:
    run("ip link add name switch up type bridge")
    run("ip address add 10.0.0.254/24 dev switch")
    count, port_mbit = options.office + options.substations, 8 * options.port_mb / options.scale
    hosts = dict(add_host(number, port_mbit) for number in range(1, count + 1))
    office, sites = list(hosts)[: options.office], list(hosts)[options.office :]
    fleet, mbit = [*FLEET, str(folder / "sites")], 1000 / options.scale

    def step(name: str, arguments: dict[str, list[str]]) -> None:
        shared = [f"--rate={150_000 // options.scale}"]
        steps = [
            subprocess.Popen(
                [*hosts[host], *fleet, name, host, f"--out={options.out / host}", *shared, *own]
            )
            for host, own in arguments.items()
        ]
        assert not any([one.wait() for one in steps]), f"the step {name} has failed"

    subprocess.run(
        [*fleet, "init", f"--data={folder / 'data'}", f"--office={','.join(office)}"]
        + [f"--plant={site}@{site}" for site in sites]
        + [f"--set={setting}" for setting in (*SETTINGS, f"link.mbit={mbit}")],
        check=True,
    )
    withheld = options.withhold + [0] * options.office
    step("start", {host: [f"--withhold={share}"] for host, share in zip(office, withheld)})
    history = f"--history={8 * 3600 - options.running:.0f}s"
    step("start", {site: [history, f"--gateway={folder / 'data'}"] for site in sites})
    drive = [f"--at={time.time() + options.running}", f"--mbit={mbit}", f"--watch={options.watch}"]
    step("drive", dict.fromkeys(sites, drive))
    subprocess.run([*fleet, "report", *(options.out / host for host in hosts)], check=True)
    if options.lose_node:
        time_replacement(options, read_fleet(folder / "sites"))


def main() -> None:
    options = parse_arguments()
    if os.getpid() == 1:
        return run_job(options, Path(options.dir))
    with tempfile.TemporaryDirectory(dir=options.dir) as folder:
        status = subprocess.call([*APART, sys.executable, *sys.argv, f"--dir={folder}"])
    sys.exit(status)


if __name__ == "__main__":
    main()
