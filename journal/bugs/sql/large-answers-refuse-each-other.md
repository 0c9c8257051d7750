# Large answers refused each other

- **Found by:** An independent test of clients. It came with the bound on the memory of clients, so 0.2.0 does not have it.
- **Showed as:** Of eight answers at once with a row of 8 MB, two got 503, or were cut off.
- **Cause:** A row is charged at eight times its size, for its spelling, so four of those fill the node's share. The next was refused at once, though the others were about to end.
- **Fix:** An answer waits up to 10 s for memory, as a statement does for a worker. A cancel or a timeout ends the wait.
- **Cost:** A refusal comes that much later. The waiting answer holds one batch that is not counted, and there are no more of those than workers.
- **Test:** `test_large_answers_at_once_take_turns` in `tests/test_sql_clients.py`.
