#!/usr/bin/python3
"""Runs clang-tidy on those of the given files that have not already passed as they are.

A pass is remembered under a hash of all that decides it: clang-tidy's version and settings, the
file's compile command, and the name and bytes of every file that it includes. clang's own
preprocessor lists those anew in each run. All checkouts share ~/.cache/weir/tidy.
"""

import argparse
import functools
import hashlib
import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
PASSES = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"), "weir/tidy")
TIDY = "clang-tidy-22"

Command = dict[str, str]


@functools.cache
def hash_of(file: str) -> str:
    return hashlib.sha256(Path(file).read_bytes()).hexdigest()


def inputs_of(commands: list[Command], jobs: int) -> dict[str, set[str]]:
    """By source file. One that the preprocessor refuses is left out, for clang-tidy to report."""
    with tempfile.NamedTemporaryFile("w") as listing:
        json.dump(commands, listing)
        listing.flush()
        scan = ["clang-scan-deps-22", "-format=experimental-full", "-j", str(jobs)]
        found = subprocess.run(
            [*scan, f"-compilation-database={listing.name}"], capture_output=True
        )
    inputs: dict[str, set[str]] = {}
    for unit in json.loads(found.stdout)["translation-units"]:
        for command in unit["commands"]:
            inputs.setdefault(command["input-file"], set()).update(command["file-deps"])
    return inputs


def keys_of(commands: list[Command], build: Path, jobs: int) -> dict[str, str]:
    version = subprocess.check_output([TIDY, "--version"], text=True)
    common = [version, hash_of(str(ROOT / ".clang-tidy")), hash_of(__file__)]
    keys = {}
    for file, inputs in inputs_of(commands, jobs).items():
        facts = [command["command"] for command in commands if command["file"] == file]
        facts += [f"{name} {hash_of(name)}" for name in inputs]
        facts = sorted(fact.replace(str(build), "BUILD").replace(str(ROOT), "") for fact in facts)
        keys[file] = hashlib.sha256("\n".join(common + facts).encode()).hexdigest()
    return keys


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, required=True)
    parser.add_argument("--jobs", type=int, required=True)
    parser.add_argument("files", nargs="+", type=Path)
    arguments = parser.parse_args()
    build, files = arguments.build.resolve(), [str(file.resolve()) for file in arguments.files]
    commands = json.loads((build / "compile_commands.json").read_text())
    commands = [command for command in commands if command["file"] in files]
    keys = keys_of(commands, build, arguments.jobs)

    def passes(file: str) -> bool:
        done = subprocess.run([TIDY, "-p", build, "--quiet", file], capture_output=True, text=True)
        if done.returncode != 0:
            print(done.stdout + done.stderr, end="", flush=True)
        return done.returncode == 0

    due = [file for file in files if file not in keys or not (PASSES / keys[file]).exists()]
    with ThreadPoolExecutor(arguments.jobs) as pool:
        passed = [file for file, is_clean in zip(due, pool.map(passes, due)) if is_clean]
    # A file that was edited meanwhile has not passed as it was.
    hash_of.cache_clear()
    keys_now = keys_of(commands, build, arguments.jobs) if passed else {}
    PASSES.mkdir(parents=True, exist_ok=True)
    for file in passed:
        if file in keys and keys[file] == keys_now.get(file):
            (PASSES / keys[file]).touch()
    print(f"clang-tidy checked {len(due)} of {len(files)} files; {len(due) - len(passed)} failed")
    return int(len(passed) < len(due))


if __name__ == "__main__":
    sys.exit(main())
