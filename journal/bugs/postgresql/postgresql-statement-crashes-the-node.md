# A statement of 20 bytes crashed the node, and another spun in it for hours

Found by an independent test of access. `-::regtype- pg_class` from a read token killed any node with SIGSEGV. A million `+` signs kept
a thread of the node busy past every limit, a cancel and the token's revocation.

**Cause.** A rule of the PostgreSQL rewriter removed words without leaving a space, the two minus signs became a comment, and the code read the first
of no words. The tokenizer looked at a whole run of signs again for each of them. Behind both: the rewriter ran in the node, outside all limits, and
two more of its rules take quadratic time.

**Fix.** The rewriter runs in the worker, under `sql.time_limit`, `sql.memory` and `statement_timeout`, and a fault in it costs one statement.
The node only cuts a script into statements and reads their first words, in linear time. Each replacement has spaces around it.
The fuzz target `postgresql_rewriter` spells the rules' words from single bytes, which the older target did not.

**Cost.** The session's settings, under a kilobyte, go to the worker with each statement.

**Tests.** `tests/test_sql_clients.py` (`test_words_that_are_left_out...`, `test_a_statement_that_is_slow_to_read...`), `Tokens.ALongRunOfSignsIsReadOnce`.
