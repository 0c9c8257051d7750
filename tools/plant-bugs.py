#!/usr/bin/python3
"""Shows that the simulations find known bugs.

Copies the sources to a scratch folder, plants one bug at a time there, and counts the seeds that
fail. Exits with 1 if a bug goes unnoticed. The checkout itself is never changed.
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


def run_seed(build: Path, simulation: str, seed: int) -> bool:
    """Whether the seed passes."""
    program = str(build / PROGRAMS[simulation])
    if simulation == "log":
        command = [program, "--gtest_filter=Simulation.*"]
    else:
        command = [program, "--seed", str(seed)]
    environment = os.environ | {"WEIR_SEEDS": f"{seed}:1"}
    return subprocess.run(command, env=environment, capture_output=True).returncode == 0


def count_failures(tree: Path, simulation: str, seeds: int, jobs: int) -> int:
    build = tree / "build/release"
    target = PROGRAMS[simulation]
    subprocess.run(["ninja", "--quiet", "-C", build, f"-j{jobs}", target], check=True)
    with ThreadPoolExecutor(jobs) as pool:
        passed = pool.map(lambda seed: run_seed(build, simulation, seed), range(seeds))
        return list(passed).count(False)


def try_bug(tree: Path, bug: dict[str, Any], simulations: list[str], seeds: int, jobs: int) -> bool:
    path = tree / bug["file"]
    original = path.read_text()
    if original.count(bug["old"]) != 1:
        sys.exit(f"{bug['name']}: its text no longer occurs exactly once in {bug['file']}")
    path.write_text(original.replace(bug["old"], bug["new"]))
    failures = {name: count_failures(tree, name, seeds, jobs) for name in simulations}
    path.write_text(original)
    for name, count in failures.items():
        print(f"{bug['name']}: {count} of {seeds} {name} seeds fail", flush=True)
    return any(failures.values())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="bugs to plant; default all")
    parser.add_argument("--seeds", type=int, default=1000)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--only", choices=PROGRAMS, help="run only this simulation")
    arguments = parser.parse_args()
    bugs = tomllib.loads((ROOT / "tests/planted_bugs.toml").read_text())["bug"]

    all_found = True
    with tempfile.TemporaryDirectory() as scratch:
        tree = Path(scratch) / "weir"
        shutil.copytree(ROOT, tree, ignore=shutil.ignore_patterns("build", ".git", "dist"))
        subprocess.run(["cmake", "--preset", "release"], cwd=tree, check=True, capture_output=True)
        for name in [arguments.only] if arguments.only else PROGRAMS:
            if count_failures(tree, name, arguments.seeds, arguments.jobs) > 0:
                sys.exit(f"some {name} seeds fail with no bug planted")
        for bug in bugs:
            simulations = [name for name in bug["simulations"] if arguments.only in (None, name)]
            if simulations and (not arguments.names or bug["name"] in arguments.names):
                all_found &= try_bug(tree, bug, simulations, arguments.seeds, arguments.jobs)
    return 0 if all_found else 1


if __name__ == "__main__":
    sys.exit(main())
