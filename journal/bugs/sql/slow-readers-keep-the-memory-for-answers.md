# Slow readers made a node refuse large answers

Found by an independent test of access.

**Cause.** The time limit ends a statement's worker, but its rows stay charged to the node's memory for clients until the connection's thread returns from its write. A reader that takes a few bytes
now and then never lets that write time out, so it kept its share for as long as it liked.

**Fix.** Each running statement is listed with the end of its time limit (`Loan` in `sql/protocol/allowance.h`). A client that lacks memory cuts off the readers that are past theirs and still in a write, and waits for
their memory. Cutting them off at the limit itself would also work, but a client that has only paused would then lose the message that names the limit.

**Cost.** A refusal can take 2 s longer. Within the time limit, slow readers still hold workers and memory, as the manual says.

**Test.** `test_a_slow_reader_keeps_no_memory_from_others_past_its_time_limit` in `tests/test_sql_clients.py`.
