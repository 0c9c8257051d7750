# Expired rows came back

**Found by** two tests of retention that failed now and then, and had been given waits.

**Symptom.** One query lacked a row that the next, on another replica, still showed. A rolling restart did the same.

**Cause.** An overall retention hid nothing: rows went when each replica erased their file, up to a 64th late. Rules did hide rows, but not until a replica that had
started had heard its peers.

**Fix.** A snapshot hides every whole seal that has expired by its position, so a later read hides at least as much on any replica. A replica does so from its start,
if its settings agree with the retention that it has on record. Erasing still waits for the peers.

The first version counted the spans that a reader sees. A fault test then showed rows that went early and came back, while live spans stood in for a damaged file.

**Left.** After an upgrade from 0.1.0 or a whole restore there is no record, and nothing can tell the old setting from a typo. Hiding by a typo would silently drop rows from
answers, so expired rows that are still stored show until the retention is confirmed. A compaction that is delayed until some of its files have expired also shows
their rows until the new file does.

`weir backup --prune` removes only what has been erased. Its test took "not shown" for "erased", and so failed now and then; it now waits for both.

**Tests.** `expired_rows_test.cc`. The models of two fault tests took "erased" for "not shown": `replicas_test.cc` now also leaves out what has expired, and
`APowerCutAtAnyStepOfExpiryLeavesAWholeSuffix` lifts the retention before it looks.
