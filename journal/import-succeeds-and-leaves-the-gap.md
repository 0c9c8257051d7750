# `weir import` could succeed and leave the gap

**Found by** reading (no-room.md): a replica may drop a packet that it has taken, at `office.spool_max` or on a full disk.

**Cause.** Each upload was answered once its packets were taken, and nobody asked whether they had become spans.

**Fix.** After the last file, the command uploads each file's head alone. The office answers 503 unless a replica has stored the spans that it names. After half a minute of that the command fails, and says so.

A queue that dies with its node can still cost a resend both its passes. That loses nothing: the chain halts again, with a code for what is left.

**Cost.** One small request for each file.

**Tests.** `Import.TheHeadOfAnExportedFileAsksWhetherItsSpansAreStored`, and `tests/test_import.py`.
