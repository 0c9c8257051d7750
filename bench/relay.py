#!/usr/bin/python3
"""What the relay adds: delay from a folder to an office node, and its highest rate.

The office is two small HTTP servers. The last run has the first of them hang.
"""

import os
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from harness import free_hosts, site_nodes, wait_until, weir  # noqa: E402
from harness.mock_office import MockOffice  # noqa: E402


def carry(inbox: Path, offices: list[MockOffice], count: int, size: int, gap_s: float) -> str:
    """Puts files in the inbox, with at most eight waiting there, and checks what arrives."""
    contents, sent_at = os.urandom(size), {}
    for office in offices:
        office.clear()
    for name in map(str, range(count)):
        (inbox / ".staged").write_bytes(contents)
        while len(os.listdir(inbox)) > 8:
            time.sleep(0.001)
        sent_at[name] = time.monotonic()
        (inbox / ".staged").rename(inbox / name)
        time.sleep(gap_s)
    wait_until(lambda: len({name for o in offices for name in list(o.arrived_at)}) == count)
    assert all(body == contents for office in offices for _, body in office.files)
    arrived = {n: min(o.arrived_at.get(n, float("inf")) for o in offices) for n in sent_at}
    delays_ms = sorted((arrived[name] - sent_at[name]) * 1e3 for name in sent_at)
    mbit = count * size * 8e-6 / (max(arrived.values()) - sent_at["0"])
    return (
        f"{count} files of {size // 1000} kB, {mbit:.0f} Mbit/s: "
        f"p50 {delays_ms[count // 2]:.1f} ms, "
        f"p99 {delays_ms[count * 99 // 100]:.1f} ms, max {delays_ms[-1]:.1f} ms"
    )


def cpu_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def main() -> None:
    offices = [MockOffice(), MockOffice()]
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "token").write_text(MockOffice.TOKEN)
        weir(
            *("init", "relay", "--dir", folder / "site", "--hosts", free_hosts(1), "--plaintext"),
            *("--data", folder, "--set", f"relay.inbox={folder}/in"),
            *("--set", "relay.deliver=" + ",".join(office.url for office in offices)),
            *("--set", f"relay.deliver_token_file={folder}/token"),
        )
        [relay] = site_nodes(folder / "site", "relay")
        relay.start()
        try:
            print("steady:", carry(folder / "in", offices, 500, 100_000, 0.02))
            print("flat out:", carry(folder / "in", offices, 400, 2_000_000, 0.004))
            assert relay.pid is not None
            for _ in range(2):  # the first round fills the memory that replays come from
                cpu_before, began = cpu_s(relay.pid), time.monotonic()
                result = carry(folder / "in", offices, 130, 8_640_000, 0.066)
                cores = (cpu_s(relay.pid) - cpu_before) / (time.monotonic() - began)
            print(
                f"a full link: {result}, {cores:.2f} cores, {len(offices[1].files)} copies astray"
            )
            offices[0].awake.clear()
            print("first node hung:", carry(folder / "in", offices, 500, 100_000, 0.02))
        finally:
            relay.kill()


if __name__ == "__main__":
    main()
