"""DuckDB's library without Weir's repairs, through its C interface."""

import ctypes
from pathlib import Path

LIBRARY = Path(__file__).parents[2] / ".deps/duckdb-lib/libduckdb.so"


def first_cell(statements: str) -> str:
    """The first cell of the last statement's answer as text, or its error."""
    duckdb = ctypes.CDLL(str(LIBRARY))
    duckdb.duckdb_value_varchar.restype = duckdb.duckdb_result_error.restype = ctypes.c_char_p
    database, connection = ctypes.c_void_p(), ctypes.c_void_p()
    result, zero = (ctypes.c_uint64 * 6)(), ctypes.c_uint64(0)
    assert duckdb.duckdb_open(None, ctypes.byref(database)) == 0
    assert duckdb.duckdb_connect(database, ctypes.byref(connection)) == 0
    try:
        text = f"SET autoinstall_known_extensions = false; {statements}".encode()
        if duckdb.duckdb_query(connection, text, result) != 0:
            return str(duckdb.duckdb_result_error(result).decode())
        return str(duckdb.duckdb_value_varchar(result, zero, zero).decode())
    finally:
        duckdb.duckdb_destroy_result(result)
        duckdb.duckdb_disconnect(ctypes.byref(connection))
        duckdb.duckdb_close(ctypes.byref(database))
