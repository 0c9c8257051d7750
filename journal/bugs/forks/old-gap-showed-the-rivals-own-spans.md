# Giving up an old gap showed the new plant's spans on top of the old history

**Found by** an independent check of a record of clients' requests.

**Symptom.** A chain followed a clone while the real plant's landing node was down. `new-lineage` then said that data waited behind a gap, and advised `--accept old-gap`. That showed the real plant's
later writes on top of the clone's history. The final ruling replayed the plant from the parting, so one sample went from 381 to 172.

**Cause.** A span does not name its epoch, so nothing in a held span says whose it is. A replica that stood before the parting took the plant for the chain's own, and held its spans.
It changed its mind once it had fetched the clone's history, but kept the spans, and after a dismissal its peers copied them. The ruling took all that was held for the old history's.

**Fix.** A replica that changes its mind drops what it has held since it started. Its peers refused the same files. What it held before may be from a backup, and stays.

Every span arrives with a manifest whose head is at least as far. So data that begins beyond the furthest head of the old history is not that history's, as far as any replica remembers.
The refusal says so and no longer advises `old-gap`, which now needs `mixed-histories` too. It is not deleted unasked, since a restored office has forgotten the heads.

The first form took a forgotten head of 0 for a remembered one. So it called a restored office's whole history the new plant's, if the backup lacked its first file. It now needs
the chain to end exactly at the remembered head, and the rival to be of the same lineage.

A resend was also advised for a rival that had parted before the gap, if none of its landmarks fell between the parting and the gap. Its epochs now count as well.

Matching the rival's landmarks against the held spans was considered. They thin out as it moves on, and miss most short runs.

**Cost.** One more field in a forked chain's reports.

**Tests.** `RivalsSpans` in `held_data_test.cc`.
