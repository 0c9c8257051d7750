"""Each repair to DuckDB is still needed, and still works."""

import tomllib
from pathlib import Path

import pytest

from harness.plain_duckdb import first_cell

FOLDER = Path(__file__).parent.parent / "src/sql/duckdb_repairs"
FAULTS = tomllib.loads((FOLDER / "faults.toml").read_text())
ZONE = "Europe/Stockholm"


def test_each_repair_has_a_query():
    repairs = {file.stem for file in FOLDER.glob("*.cc") if not file.stem.endswith("_test")}
    assert repairs - {"overloads"} == set(FAULTS)  # that file is what the repairs share


@pytest.mark.parametrize("repair", FAULTS)
def test_the_library_has_the_fault_and_weir_has_not(shared_cluster, repair):
    fault = FAULTS[repair]
    query = f"SELECT coalesce(cell::VARCHAR, 'NULL') FROM ({fault['query']}) answer(cell)"
    plain = first_cell(f"SET TimeZone = '{ZONE}'; {query}")
    response = shared_cluster.office[0].post(f"/sql?time_zone={ZONE}", query)

    assert "Parser Error" not in plain and "Catalog Error" not in plain
    if "answer" in fault:
        assert response.ok().json()["rows"] == [[fault["answer"]]]
        assert plain != fault["answer"]
    else:
        assert 400 <= response.status < 500 and fault["refusal"] in response.text
        assert "Error" not in plain
