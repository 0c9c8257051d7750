# A damaged file had no resend code

An independent test of the operator's tools found it.

**How it showed.** The only copy of a file was damaged, and the plant still had the range. The runbook said to resend it, but the office
gave no code. Queries of the file failed, and each backup stopped at it.

**Cause.** Codes were made only for gaps. The store could already mend a file from the plant's spans.

**Fix.** If no replica has a sound copy of some range, the chain raises `span_damaged` with its code. A backup tries the next replica, and
with no sound copy still takes the later files of that lineage before it fails.

A range from before a `new-lineage` at first got no code, since a replica took the plant's spans only into its newest lineage. It now does, if the plant shares all of the damaged file.
No plant has what the old history wrote after the parting, so a file that reaches beyond that needs a peer or a backup.

**Cost.** None.

**Tests.** `DamageAlarm.*` and `AsideTest.ADamagedFileOfTheStore*`.
