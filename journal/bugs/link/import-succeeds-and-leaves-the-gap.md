# `weir import` could succeed and leave the gap

**Found by** reading (no-room.md): a replica may drop a packet that it has taken, at `office.spool_max` or on a full disk.

**Cause.** Each upload was answered once its packets were taken, and nobody asked whether they had become spans.

**Fix.** After the last file, the command uploads each file's head alone. The office answers 503 unless a replica has stored the spans that it names. After half a minute of that the command fails, and says so.

A queue that dies with its node can still cost a resend both its passes. That loses nothing: the chain halts again, with a code for what is left.

**Cost.** One small request for each file.

**Tests.** `Import.TheHeadOfAnExportedFileAsksWhetherItsSpansAreStored`, and `tests/test_import.py`.

## In several lots

**Found by** an independent test of that fix: each lot but the last exited with 1, where release 0.2.0 gave 0.

**Cause.** A span may lie in two files, and the head of the first asked for it too.

**Fix.** A head asks only for the spans that end in its file. A lot that comes before its predecessor still fails, since that looks the same as a predecessor that was dropped. The message says what to do.

**Test.** `test_an_export_can_be_imported_in_several_lots`.

## From before a break

**Found by** an independent test of the runbook: an export of the old history, imported after `new-lineage`, exited with 0 and stored nothing.

**Cause.** Replicas drop all packets of a history that a ruling has ended, and the check passed such an export unseen. It did the same for a forked chain.

**First fix.** Such an export was refused with the cause, and a forked chain is checked like any other. That left the operator with signed rows that the office lacked and would not take.

**Fix.** The export goes to one replica by a way of its own (`lineage/old_import.h`), since its packets name positions that the new history uses too. A dismissed clone's export has the same positions, and a retired epoch as well.
So a span is taken only if the earlier era has a boundary of the exporting plant at or after it: one that the manifest names, the end of another of its spans, or the hash at which the ruling ended the era.
Spans wait on the disk until such a proof comes, which may be with the last file.

**Beyond any fix.** A plant that stood inside the gap when it exported has no such boundary, and its export looks like that of a clone which parted there. The import fails, and says so. It succeeds once what follows it is stored.

**Cost.** On a chain with a break, each imported file waits for one more question to a replica.

**Tests.** `EarlierGapTest.AnExport*`, `EarlierGapTest.AClonesExportDoesNotFillIt` and `Import.AnExportFromBeyondWhereARulingEndedItsHistoryIsRefused`.
