# psqlODBC crashed when a cursor failed

Found by an independent test of clients, with declare/fetch and a cursor that passed its time limit.

**Cause.** The driver cannot take an error after some rows of one `FETCH`. PostgreSQL finishes a `FETCH` before it sends any row, so it never meets that.

**Fix.** A `FETCH` holds its rows back, and drops them if it fails.

**Cost.** The node holds one page of the client's, up to 8 MiB. A larger one streams as before; the driver's default is 100 rows.

**Test.** `test_odbc_is_told_of_an_error_in_the_middle_of_a_cursor` in `tests/test_sql_clients.py`.
