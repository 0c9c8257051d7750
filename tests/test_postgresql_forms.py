"""Statements whose rewriting for PostgreSQL's clients must keep their meaning."""

import psycopg
import pytest


@pytest.fixture(scope="module")
def session(shared_cluster):
    plant = shared_cluster.substations[0]
    plant.write("forms v=5 1", db="forms")
    shared_cluster.wait_current(plant)
    with psycopg.connect(shared_cluster.office[0].pg, autocommit=True) as connection:
        yield connection


@pytest.mark.parametrize(
    "arguments",
    [
        "'feeder', 2, '3'",
        "'feeder', '2', 3",
        "'feeder', (2), '3'",
        "'feeder' FROM '2' FOR 3",
        "'feeder' FROM 2 FOR '3'",
        "(ARRAY['x', 'feed'])[2], 2",
        "CASE WHEN 'a' IS DISTINCT FROM 'b' THEN 'feed' END, 2",
    ],
)
def test_substring_takes_a_quoted_number_where_postgresql_does(session, arguments):
    assert session.execute(f"SELECT substring({arguments})").fetchall() == [("eed",)]


@pytest.mark.parametrize(
    "arguments", ["'a7' FROM '7'", "'a7', '7'", "'a7' FROM 'a#\"7#\"' FOR '#'", "'a7', '1', '2'"]
)
def test_substring_refuses_a_pattern(session, arguments):
    with pytest.raises(psycopg.Error, match="regexp_extract"):
        session.execute(f"SELECT substring({arguments})")


@pytest.mark.parametrize(
    "rest",
    [
        "value FROM public.samples",
        'samples.value FROM "public"."samples"',
        "s.value FROM samples c JOIN public.samples s ON true",
    ],
)
def test_a_table_with_its_schema_is_not_a_cte_of_that_name(session, rest):
    statement = f"WITH samples AS (SELECT 1 AS value) SELECT {rest} WHERE db = 'forms'"
    assert session.execute(statement).fetchall() == [(5,)]


def test_a_column_may_have_its_schema_beside_a_cte(session):
    statement = """WITH c AS (SELECT 1) SELECT public.latest.value FROM public.latest, c
        WHERE db = 'forms'"""
    assert session.execute(statement).fetchall() == [(5,)]
