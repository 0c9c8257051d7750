# Expired rows came back

**Found by** two tests of retention that failed now and then, and had been given waits.

**Symptom.** One query lacked a row that the next, on another replica, still showed. A rolling restart did the same.

**Cause.** An overall retention hid nothing: rows went when each replica erased their file, up to a 64th late. Rules did hide rows, but not until a replica that had
started had heard its peers.

**Fix.** A snapshot hides every whole seal that has expired by its position, so a later read hides at least as much on any replica. A replica does so from its start,
if its settings agree with the retention that it has on record. Erasing still waits for the peers.

The first version counted the spans that a reader sees. A fault test then showed rows that went early and came back, while live spans stood in for a damaged file.

After an upgrade from 0.1.0 or a whole restore there is no record, and nothing can tell the old setting from a typo. Hiding by a typo would silently drop rows from
answers, and showing them brings expired rows back. So a query that reaches such rows is refused until the retention is confirmed. After an upgrade those are only the rows that 0.1.0 was hiding as it stopped, which
the first start notes. The same note keeps hidden what 0.2.0 had hidden in an open seal.

A late compaction merged expired files with younger ones, and so showed their rows again. It now waits until all of a run have expired alike.

**Cost.** A restored office refuses reads of rows that are older than its retention until that is confirmed or lengthened.

`weir backup --prune` removes only what has been erased. Its test took "not shown" for "erased", and so failed now and then; it now waits for both.

**Tests.** `expired_rows_test.cc`, `tests/test_expired_rows.py`. The models of two fault tests took "erased" for "not shown": `replicas_test.cc` now also leaves out what has expired, and
`APowerCutAtAnyStepOfExpiryLeavesAWholeSuffix` lifts the retention before it looks.
