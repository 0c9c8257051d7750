"""Small files for `weir load`, and the rows that a plant has after it."""

import datetime
import subprocess
import uuid
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from harness.cluster import Substation
from harness.program import weir

Row = tuple[str, str, int, Any]  # key, field, time_ns, value
Files = str | bytes | Mapping[str, str | bytes]  # the text of m.csv, or files by name

UTC = ["--zone", "UTC"]
TIMES = T0, T1, T2, T3 = tuple(f"2024-03-14T1{hour}:00:00Z" for hour in range(4))


def ns(text: str) -> int:
    return int(datetime.datetime.fromisoformat(text).timestamp()) * 10**9


def series(field: str, *values: Any, key: str = "m", times: Sequence[str] = TIMES) -> list[Row]:
    """The rows of one series. None is no sample."""
    return [(key, field, ns(t), value) for t, value in zip(times, values) if value is not None]


def table(header: str, *rows: str, delimiter: str = ",") -> str:
    """A file whose first column holds T0, T1 and so on."""
    return "\n".join([header, *(f"{time}{delimiter}{row}" for time, row in zip(TIMES, rows)), ""])


def save(folder: Path, files: Files) -> list[Path]:
    named = files if isinstance(files, Mapping) else {"m.csv": files}
    for name, text in named.items():
        (folder / name).write_bytes(text if isinstance(text, bytes) else text.encode())
    return [folder / name for name in named]


def layout(folder: Path, text: str) -> list[str]:
    """The option that gives this layout."""
    (folder / "layout.toml").write_text(text)
    return ["--layout", str(folder / "layout.toml")]


def load(
    plant: Substation, folder: Path, files: Files, options: Sequence[str]
) -> tuple[subprocess.CompletedProcess[str], list[Row]]:
    """Loads the files into a new db. Gives the finished process and that db's rows."""
    node, db = plant.leader(), uuid.uuid4().hex
    paths = save(folder, files)
    done = weir("load", *paths, *options, *node.target, "--db", db, check=False)
    columns = "key, field, time_ns, type, value, int_value, text_value"
    rows = []
    for key, field, time_ns, kind, value, whole, string in node.sql(
        f"SELECT {columns} FROM samples WHERE db = '{db}'"
    )["rows"]:
        kinds = {"float": float(value or 0), "string": string, "boolean": bool(whole)}
        rows.append((key, field, time_ns, kinds.get(kind, whole)))
    return done, rows


def check_loaded(
    plant: Substation, folder: Path, files: Files, options: Sequence[str], expected: list[Row]
) -> None:
    done, rows = load(plant, folder, files, options)
    assert done.returncode == 0, done.stderr
    # By their spelling, so that 1, 1.0 and True differ.
    assert sorted(map(repr, rows)) == sorted(map(repr, expected)), rows
    assert f"Saved {len(expected)} samples" in done.stdout, done.stdout
