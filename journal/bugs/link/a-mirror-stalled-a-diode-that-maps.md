# A tool that mirrored the outbox stalled a diode that maps its files

**Found by** an independent test of [the fix that caused it](a-scan-passed-for-a-slow-diodes-reads.md). It is still open.

**Symptom.** With `link.remove_after` on a `noatime` volume, a tool read the outbox's files for a while. When it stopped, so did the link, for good.

**Cause.** The tool's reads were taken for the diode's, so an open no longer counted as a read. A diode that maps its files is only ever seen to open them.

**What cannot work.** A belief that lapses with time. The kernel reports the same for a diode that scans, reads, and then loses its line. Any stop that outlasted the belief would lose its files again.

**Tried and undone.** The node dropped a new file from the page cache, and took its return for a mapping. That ended the stall after a minute, except on tmpfs. But an independent test showed that a scan which prefetches, or looks at a file's first bytes,
brings it back too. A stopped diode then lost 1,100 files in 80 s. A stall loses nothing, raises an alarm, and ends by the runbook's steps.

**Why the first fix stays.** Without it, a slow diode that scans loses files.

**Tests.** `ScanningDiode.KnownBug*` is expected to fail, and then follows the runbook.
