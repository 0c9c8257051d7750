# Replicas served the wrong history before a break

**Found by** an independent test of the office. A replica that took a restored plant's files before it heard of the ruling kept them as the
old lineage. It opened with no alarm, and served rows without the old history's corrections. Growing an office could leave two such replicas.

**Cause.** A break named the old end by its position alone, and replicas compare only the newest lineage's hash.

**Fix.** A break records the hash too, on which the replicas must agree at the ruling. A replica checks each complete era, and neither opens
nor confirms a read until it has. It removes a wrong era, and only that, once a peer reports the right one. So one right replica mends two wrong
ones. With no such peer it stays `diverged` and raises `old_history_wrong`.

Earlier breaks have no hash, and a vote would pick the wrong history where two strayed. Such an era is wrong if it has an epoch of the followed
history from beyond the doubted stretch, or if its end is a boundary of the next era too. Replicas whose ends differ for any other reason
all refuse, with `replicas_disagree`. These two rules are not used after a gap has been given up, where the stretch may have been placed too early.

**Cost.** The breaks file is version 2 and the directory version 3. Reads wait for one check after a start or a ruling.

**Tests.** `src/office/lineage/old_ends_test.cc`, and the upgrade from the real 0.2.0 in `tests/test_forks.py`.
