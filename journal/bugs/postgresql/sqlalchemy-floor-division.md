# SQLAlchemy 2's `//` keeps its fraction

- **Found by:** An independent test of clients. `n // 2 == 1` counted the row 2, and not the row 3.
- **Cause:** For integers SQLAlchemy 2 sends `a / b`, since PostgreSQL drops the fraction. The manuals of 0.1.0 and 0.2.0 promise that `7 / 2` is 3.5 on this port.

No server can give both answers. One connection of SQLAlchemy 2 sends the same bytes for these two:

| The program says | It must get |
|---|---|
| `select((t.c.n // t.c.m).label("q"))` | 3 |
| `pandas.read_sql("SELECT t.n / t.m AS q \nFROM t", engine)` | 3.5, by the manual of 0.2.0, which lists pandas through SQLAlchemy 2 |

SQLAlchemy 1.4 also sends that text for `t.c.n / t.c.m`.

| Way out | Why not |
|---|---|
| Divide as PostgreSQL does, or refuse `/` of integers | Programs that follow the released manual would lose their fractions without a word, or stop |
| Do so only on connections that begin with SQLAlchemy's questions | They also carry the statements that people write for pandas |
| Go by the spelling, such as `n / $1::INTEGER` or a line break before `FROM` | Two columns have no cast, and people write both too. A statement's meaning would hang on its layout |
| A setting for the session | Whoever knows to set it can write `a.op("//")(b)` today. The others would still get the fraction |

It stays a known issue. SQLAlchemy 1.4 was run for this entry; what version 2 sends is taken from the finder's report.

- **Test:** `test_the_floor_division_of_sqlalchemy_gives_a_whole_number`, which is expected to fail.

What is left open here, and its expected failures, were settled [later](../../postgresql-answers-or-refuses.md).
