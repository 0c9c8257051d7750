"""Known issues of SQL. Each is expected to fail."""

import pytest

from harness.known import expect, known_bug

NANS = "FROM (VALUES ('nan'::DOUBLE), ('nan'), ('nan'), (1), (1)) v(x)"
ENDS = "FROM (VALUES (-1e308, 1.0::DOUBLE), (0, NULL), (1e308, 3)) v(x, y)"


@known_bug("DuckDB 1.4 answers a few forms wrongly at the limits of their types")
@pytest.mark.parametrize(
    "form, answer",
    [
        ("('a' || chr(0) || 'b') ILIKE ('a' || chr(0) || 'b')", True),
        (f"isnan(mode(x)) {NANS}", True),
        ("datediff('week', DATE '-5877641-06-25', DATE '5881580-07-10')", 613566756),
        (f"fill(y ORDER BY x) OVER () {ENDS} ORDER BY x LIMIT 1 OFFSET 1", 2),
        ("{a: 1, b: 2}::VARIANT = {b: 2, a: 1}", True),
    ],
)
def test_a_form_at_the_limits_of_its_types_is_right_or_refused(shared_cluster, form, answer):
    got = shared_cluster.office[0].post("/sql", f"SELECT {form}")
    expect(got.status == 400 or got.json()["rows"] == [[answer]], got.text)
