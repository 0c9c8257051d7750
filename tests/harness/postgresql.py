"""Fixtures that compare Weir's answers with those of a PostgreSQL server."""

import contextlib
import decimal
import glob
import os
import shutil
import subprocess
import tempfile

import psycopg
import pytest

from harness import wait_until

SEED = int(os.environ.get("WEIR_SEED", "1"))


@pytest.fixture(scope="module")
def postgresql():
    """Debian's server, on a socket in a folder of its own. It refuses to run as root."""
    programs = sorted(glob.glob("/usr/lib/postgresql/*/bin/initdb"))[-1].removesuffix("initdb")
    options = {"user": "postgres"} if os.geteuid() == 0 else {}
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory(dir="/tmp"))
        if options:
            shutil.chown(folder, "postgres")
        options |= {"cwd": folder, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        settings = ["-U", "tester", "-A", "trust", "-E", "UTF8", "--locale=C", "--no-sync"]
        subprocess.run([programs + "initdb", "-D", "data", *settings], check=True, **options)
        command = [programs + "postgres", "-D", "data", "-k", folder, "-h", "", "-F"]
        server = stack.enter_context(subprocess.Popen(command, **options))
        stack.callback(server.terminate)

        def connect():
            with contextlib.suppress(psycopg.OperationalError):
                return psycopg.connect(host=folder, user="tester", dbname="postgres")

        connection = stack.enter_context(contextlib.closing(wait_until(connect, "PostgreSQL")))
        connection.autocommit = True
        yield connection


@pytest.fixture
def compare(postgresql, shared_cluster):
    """Checks statements on both servers, and that PostgreSQL answered most of them."""

    def rows(connection, statement, parameters):
        return [
            [float(v) if isinstance(v, decimal.Decimal) else v for v in row]
            for row in connection.execute(statement, parameters, prepare=False)
        ]

    def check(cases, zone="UTC", plain=None):
        """`plain` has PostgreSQL's wording of the statements that it would not take."""
        answered, wrong = 0, []
        for connection in (postgresql, weir):
            connection.execute(f"SET TIME ZONE '{zone}'")
        for statement, *parameters in cases:
            try:
                expected = rows(
                    postgresql, (plain or {}).get(statement, statement), parameters or None
                )
            except psycopg.DataError:
                continue
            answered += 1
            try:
                got = rows(weir, statement, parameters or None)
            except psycopg.Error as error:
                got = str(error)
            if got != expected:
                wrong.append(f"{zone}: {statement} {parameters}: {got}, not {expected}")
        assert not wrong, "\n".join(wrong[:20])
        assert answered > len(cases) / 2

    with psycopg.connect(shared_cluster.office[0].pg, autocommit=True) as weir:
        yield check


@pytest.fixture
def agree(postgresql, shared_cluster):
    """Checks that both servers fail, or give the same names, classes of value and digits."""

    def answer(connection, statement):
        try:
            cursor = connection.execute(statement, prepare=False)
            rows = [[(type(v).__name__, v if v == v else "NaN") for v in row] for row in cursor]
            return [column.name for column in cursor.description], rows
        except (psycopg.DataError, psycopg.ProgrammingError, psycopg.NotSupportedError) as error:
            return str(error)

    def check(statements, zone="UTC", refusals=0.0):
        """Weir may refuse that share of what PostgreSQL answers."""
        answered, refused, wrong = 0, [], []
        for connection in (postgresql, weir):
            connection.execute(f"SET TIME ZONE '{zone}'")
        for statement in statements:
            expected, got = answer(postgresql, statement), answer(weir, statement)
            answered += not isinstance(expected, str)
            if isinstance(got, str):
                refused += [] if isinstance(expected, str) else [f"{statement}: {got}"]
            elif got != expected:
                wrong.append(f"{zone}: {statement}: {got}, not {expected}")
        assert not wrong, "\n".join(wrong[:20])
        assert len(refused) <= refusals * answered, "\n".join(refused[:20])
        assert answered > len(statements) / 2

    with psycopg.connect(shared_cluster.office[0].pg, autocommit=True) as weir:
        yield check
