#!/usr/bin/python3
"""Shows that the simulations find known bugs.

Copies the sources to a scratch folder, plants one bug at a time there, and counts the seeds that
fail. Exits with 1 if a bug goes unnoticed, or a seed fails with no bug planted. The checkout itself
is never changed.
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
PROGRAMS = {"log": "consensus_test", "system": "weir_sim"}


def run_seed(build: Path, simulation: str, seed: int) -> str | None:
    """How the seed fails, if it does."""
    program = str(build / PROGRAMS[simulation])
    if simulation == "log":
        command = [program, "--gtest_filter=Simulation.*", "--gtest_brief=1"]
    else:
        command = [program, "--seed", str(seed)]
    environment = os.environ | {"WEIR_SEEDS": f"{seed}:1"}
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    if result.returncode == 0:
        return None
    lines = (result.stderr + result.stdout).splitlines()
    return (lines[0] if simulation == "system" else f"seed {seed}: " + " ".join(lines[1:]))[:200]


def report(name: str, tree: Path, simulation: str, options: argparse.Namespace) -> bool:
    """Builds the tree, runs the seeds, and says whether any failed."""
    build = tree / "build/release"
    ninja = ["ninja", "-C", str(build), f"-j{options.jobs}", PROGRAMS[simulation]]
    subprocess.run(ninja, check=True, stdout=subprocess.DEVNULL)
    failed: list[str] = []
    seeds = 0
    with ThreadPoolExecutor(options.jobs) as pool:
        for outcome in pool.map(lambda s: run_seed(build, simulation, s), range(options.seeds)):
            seeds += 1
            failed += [] if outcome is None else [outcome]
            if failed and options.first:
                pool.shutdown(cancel_futures=True)
                break
    print(f"{name}: {len(failed)} of {seeds} {simulation} seeds fail", flush=True)
    for outcome in failed[:3]:
        print(f"    {outcome}", flush=True)
    return bool(failed)


def is_found(tree: Path, bug: dict[str, Any], simulation: str, options: argparse.Namespace) -> bool:
    path = tree / bug["file"]
    original = path.read_text()
    if original.count(bug["old"]) != 1:
        sys.exit(f"{bug['name']}: its text no longer occurs exactly once in {bug['file']}")
    path.write_text(original.replace(bug["old"], bug["new"]))
    found = report(bug["name"], tree, simulation, options)
    path.write_text(original)
    return found


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="bugs to plant; default all")
    parser.add_argument("--seeds", type=int, default=1000)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--only", choices=PROGRAMS, help="run only this simulation")
    parser.add_argument("--first", action="store_true", help="stop at the first seed that fails")
    options = parser.parse_args()
    bugs = tomllib.loads((ROOT / "tests/planted_bugs.toml").read_text())["bug"]
    bugs = [bug for bug in bugs if not options.names or bug["name"] in options.names]

    found: dict[str, bool] = {}
    clean = True
    with tempfile.TemporaryDirectory() as scratch:
        tree = Path(scratch) / "weir"
        shutil.copytree(ROOT, tree, ignore=shutil.ignore_patterns("build", ".*", "dist"))
        (tree / ".deps").symlink_to(ROOT / ".deps")
        subprocess.run(["cmake", "--preset", "release"], cwd=tree, check=True, capture_output=True)
        for simulation in [options.only] if options.only else PROGRAMS:
            clean = not report("no bug", tree, simulation, options) and clean
            for bug in bugs:
                if simulation in bug["simulations"] and not (
                    options.first and found.get(bug["name"])
                ):
                    noticed = is_found(tree, bug, simulation, options)
                    found[bug["name"]] = noticed or found.get(bug["name"], False)
    return 0 if clean and all(found.values()) else 1


if __name__ == "__main__":
    sys.exit(main())
