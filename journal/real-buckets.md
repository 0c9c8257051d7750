# The cold store, as buckets really behave

Each fault was shown against MinIO by a script, which now passes.

| Fault | Change | What else was weighed |
|---|---|---|
| A full store was never emptied, since a node had to write its note to show that no copy of the office runs | A node may delete while the note stays its own. A copy cannot write either, so it never gets the note | Deleting the note and watching whether it returns proves nothing: a copy could not write it back. A node that starts beside a full store still cannot delete, and says so |
| An upload under 1 MB/s never ended | A request fails only once nothing has flowed for 8 s, or 60 s for an upload. Large objects go in parts, and the next try goes on with them | Aborting the key's other uploads would also abort a slow peer's. So the parts that a crash leaves need a rule of the bucket |
| Unreadable objects raised no alarm | A failed read has that object checked, and two failed checks raise `cold_unavailable`. A note that cannot be read is an outage | Checking the whole object would download gigabytes after each passing fault |
| Versions kept what retention had erased | A delete that leaves a marker goes on to the versions | Failing would stop the sweep at each object, also where a rule of the bucket frees them. So it warns, in the log and in `weir cold confirm` and `status` |
| No checksum, and a fixed key | `Content-MD5`. The key file is read for each request | |

## Reads side by side

A run of reads fetched four times its length ahead, whether or not the scan wanted that, and threads fetched the same bytes side by side.
A reader now tells the store how far its filter wants the file, which the index shows, and a thread waits for a fetch that is under way.

A scan of one series of numbers fetches under 1.3 times its bytes, which a test checks. Eight queries of 15 MB of long texts each, over 20 Mbit/s, had no answer after 150 s and 375 MB.
They now end after 86 to 112 s and 279 MB, **which is still 2.4 times their data**. A block of texts has megabytes, and neighbouring series share it. I did not measure how much that explains, or how much was sent again on the capped link.
