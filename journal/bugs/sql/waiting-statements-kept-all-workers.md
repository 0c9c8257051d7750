# Waiting statements, or one token, kept all SQL workers

**Found by:** A benchmark of 1,000 chains with two faulty nodes, and a reading of the pool.

**Symptom:** While statements waited for one chain's replicas, queries of sound chains waited too, or got 503. So did all but short queries while one token ran long ones on every worker.

**Cause:** A statement waited for its snapshot inside its worker. Only replicas that had been silent for 5 s were given up at once. And workers went to whoever came first.

**Fix:** In a pool that is over half busy, a worker gives up on a pin after 0.9 s. The node then tries that pin once for all who wait, and runs them again when it succeeds. Later statements are told of that source, and give up at once. Refusing them was rejected, since an election would then fail queries. Every second free worker goes to the token that has fewest, and there is one more if a token has them all. At first every one did, and an independent test starved a token that had two downloads.

**Cost:** Such a statement is planned again. After two such waits it keeps its worker, so that a chain which is always slow can be read. A statement over many sources first ends its shared requests to the nodes.

**Then:** Those requests took up to 9 s, since each was repeated at the next replica, and the statement could not tell which source was slow. Once they have taken 0.9 s and at most 16 sources are left, these are pinned one by one, where the rule above holds. With one chain unreadable, a sound chain's query waited 2.1 s in place of 4.6 s. Giving up the worker in the middle of a survey was rejected, since a busy office would then repeat its surveys. So the first statements can still keep their workers for the 3 s of one request, and for three such requests if over 16 chains are slow at once.

**Test:** The last three tests of `test_shared_workers.py`, `AFewThatHaveTakenLongAreLeftToBePinnedOneByOne` and `AnImpatientStatementDoesNotWaitForTheirAnswer`. `KnownBugItDoesWaitIfManyAreSlow` is expected to fail.
