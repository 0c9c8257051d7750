#!/usr/bin/python3
"""Shows that the simulations, or else the unit tests, find known bugs.

Copies the sources to a scratch folder, and plants all bugs there, each behind a switch, so that one
build serves them all. Then it turns on one at a time, and counts the seeds that fail. Exits with 1
if a bug goes unnoticed, or no longer fits the code. The checkout itself is never changed.
"""

import argparse
import os
import shutil
import subprocess
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
TREE = ROOT / "build/planted"
BUILD = TREE / "build/release"
PROGRAMS = {"log": "consensus_test", "board": "board_test", "system": "weir_sim"}
SWITCH = '[] { static const bool on = !__builtin_strcmp(getenv("WEIR_BUG"), "%s"); return on; }()'

Bug = dict[str, Any]


def plant(bug: Bug) -> bool:
    """Says whether the bug still fits its file."""
    path = TREE / bug["file"]
    text = path.read_text() if path.exists() else ""
    old, new, within = bug["old"], bug["new"], bug.get("within", bug["old"])
    if text.count(within) != 1 or within.count(old) != 1:
        print(f"{bug['name']}: its text no longer occurs exactly once in {bug['file']}")
        return False
    is_on = SWITCH % bug["name"]
    if old.endswith(";"):
        either = f"{{ if ({is_on}) {{ {new} }} else {{ {old} }} }}"
    else:
        either = f"({is_on} ? ({new}) : ({old}))"
    path.write_text(text.replace(within, within.replace(old, either)))
    return True


def copy_sources() -> None:
    shutil.rmtree(TREE, ignore_errors=True)
    shutil.copytree(ROOT, TREE, ignore=shutil.ignore_patterns("build", ".*", "dist"))
    (TREE / ".deps").symlink_to(ROOT / ".deps")


def run_seed(simulation: str, story: str | None, seed: int, bug_name: str) -> str | None:
    """How the seed fails, if it does."""
    command = [str(BUILD / PROGRAMS[simulation])]
    if simulation != "system":
        command += ["--gtest_filter=Simulation.*", "--gtest_brief=1"]
    else:
        command += ["--seed", str(seed), *(["--story", story] if story else [])]
    environment = os.environ | {"WEIR_SEEDS": f"{seed}:1", "WEIR_BUG": bug_name}
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    if result.returncode == 0:
        return None
    lines = (result.stderr + result.stdout).splitlines()
    return (lines[0] if simulation == "system" else f"seed {seed}: " + " ".join(lines[1:]))[:200]


def is_found(bug: Bug, simulation: str, options: argparse.Namespace) -> bool:
    def failure(seed: int) -> str | None:
        outcome = run_seed(simulation, bug.get("story"), seed, bug["name"])
        if outcome is None or run_seed(simulation, bug.get("story"), seed, "") is None:
            return outcome
        print(f"{bug['name']}: {simulation} seed {seed} fails without it too", flush=True)
        return None

    failed: list[str] = []
    seeds = 0
    with ThreadPoolExecutor(options.jobs) as pool:
        for outcome in pool.map(failure, range(options.seeds)):
            seeds += 1
            failed += [] if outcome is None else [outcome]
            if failed and options.first:
                pool.shutdown(cancel_futures=True)
                break
    print(f"{bug['name']}: {len(failed)} of {seeds} {simulation} seeds fail", flush=True)
    for outcome in failed[:3]:
        print(f"    {outcome}", flush=True)
    return bool(failed)


def fails_its_unit_test(bug: Bug) -> bool:
    def passes(bug_name: str) -> bool:
        command = [str(BUILD / program_of(bug)), f"--gtest_filter={bug['test'].split('.', 1)[1]}"]
        environment = os.environ | {"WEIR_BUG": bug_name}
        return subprocess.run(command, env=environment, capture_output=True).returncode == 0

    found = passes("") and not passes(bug["name"])
    print(f"{bug['name']}: {bug['test']} {'finds' if found else 'does not find'} it", flush=True)
    return found


def program_of(bug: Bug) -> str:
    return f"{bug['test'].split('.')[0]}_test"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="bugs to plant; default all")
    parser.add_argument("--seeds", type=int, default=1000)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--only", choices=PROGRAMS, help="run only this simulation")
    parser.add_argument("--first", action="store_true", help="stop at the first seed that fails")
    parser.add_argument("--fit", action="store_true", help="only check that each can be planted")
    options = parser.parse_args()
    simulations = [options.only] if options.only else list(PROGRAMS)
    bugs = [
        bug
        for path in sorted(ROOT.glob("tests/planted*_bugs.toml"))
        for bug in tomllib.loads(path.read_text())["bug"]
        if (not options.only or options.only in bug["simulations"])
        and (not options.names or bug["name"] in options.names)
    ]

    copy_sources()
    planted = [bug for bug in bugs if plant(bug)]
    if options.fit:
        return 0 if planted == bugs else 1
    subprocess.run(["cmake", "--preset", "release"], cwd=TREE, check=True, capture_output=True)
    programs = {program_of(bug) for bug in planted if "test" in bug}
    programs |= {
        PROGRAMS[one] for bug in planted for one in simulations if one in bug["simulations"]
    }
    subprocess.run(["ninja", "--quiet", f"-j{options.jobs}", *programs], cwd=BUILD, check=True)
    found = 0
    for bug in planted:
        if "test" in bug:
            found += fails_its_unit_test(bug)
            continue
        outcomes = (is_found(bug, one, options) for one in simulations if one in bug["simulations"])
        found += any(outcomes if options.first else list(outcomes))
    return 0 if found == len(bugs) else 1


if __name__ == "__main__":
    sys.exit(main())
