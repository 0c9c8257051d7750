# A tool that mirrored the outbox stalled a diode that maps its files

**Found by** an independent test of [the fix that caused it](a-scan-passed-for-a-slow-diodes-reads.md). It is still open on tmpfs.

**Symptom.** With `link.remove_after` on a `noatime` volume, a tool read the outbox's files for a while. When it stopped, so did the link, for good.

**Cause.** The tool's reads were taken for the diode's, so an open no longer counted as a read. A diode that maps its files is only ever seen to open them.

**What cannot work.** A belief that lapses with time. The kernel reports the same for a diode that scans, reads, and then loses its line. Any stop that outlasted the belief would lose its files again.

**Fix.** The page cache tells the two apart. While files are opened and none is read, the node syncs a new file and drops it from memory. A scan leaves it out, and a mapping brings it back.
Once two such files in a row have come back with no true read, the node forgets that reads have shown.

**Beyond this fix.** A file on tmpfs never leaves memory. There the runbook's steps end the stall.

**Cost.** The stall lasts about a minute, since a stalled outbox gets a file every 30 s. Each node learns it for itself, so the next leader may stall as long. While a scanning diode reads nothing, one file in fifty at most is synced. A person who maps the newest file of a stopped diode twice in a row makes its scan count again.

**Tests.** `ScanningDiodeOnADisk.*`. `ScanningDiode.KnownBugOnTmpfs*` is expected to fail, and then follows the runbook.
