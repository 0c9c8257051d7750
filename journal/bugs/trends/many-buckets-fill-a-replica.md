# Statements with many buckets filled a replica's memory

[awkward-queries.md](../../awkward-queries.md) left open that nothing limits how many scans run, and a test of billing saw one `energy` statement take 573 MB. Driven on a real office, with clients that do not read:

| At once | Peak of the replica that served them | After the fix |
|---|---|---|
| 24 plain scans of 2.6 million samples | 167 MiB | the same |
| 6 of `trend`, with 950,000 buckets | 1,247 MiB | 270 MiB |
| 6 of `energy`, the same | 3,534 MiB | 503 MiB |

**Cause.** Each of a statement's eight threads sends the edges of all buckets, and a replica holds some 70 bytes for each. The bound on scans counts only decoded blocks.

**Fix.** A statement uses as many threads as keep its edges under a million. A node refuses a scan with over 36,000 edges while four million are in use, and the worker tries the other replicas. It does not wait, since that can deadlock.
The number of scans is bounded by the nodes' `sql.workers` times `sql.threads`.

**Cost.** A statement with over 130,000 buckets has fewer threads, and at worst gets 503. No real node has been driven to the 768 MiB of decoded blocks.

**Test.** `Scans.ThoseWithManyBucketsAreRefusedWhileTooManyRun`.
