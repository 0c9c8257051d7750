# The cold store, as buckets really behave

Each fault was shown against MinIO by a script, which now passes. That of the slow upload needed more time and a mended cap, as told below.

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

Eight queries of 15 MB each, side by side over 200 Mbit/s, now fetch 123 MB for their 117. Before, they fetched 2,739 MB, and took 111 s in place of 7.

## A slow link

Three files of 10 MB over 3 Mbit/s: the old build sent 71 MB in 200 s, and stored nothing. The new one fills the link, and had stored all three after 297 s.
Most of that time goes to each replica's reading back, and to peers that upload the same file once they have waited for `office.hot` or 10 minutes.

My first runs still failed, and I blamed long queues. In fact the cap on the loopback device dropped every packet that the kernel had built larger than its queue, so TCP stalled for a minute at a time.
The figures above have `gso_max_segs 1`. Those runs did show that megabytes waited unseen in the kernel, so an upload now leaves only 128 kB there. A patience that grew with the slowest answer was not needed, and I dropped it.

## Deleting while floors keep rising

A test of deletion failed in about one run of five, also with the old build. An object was deleted only if all replicas reported the same erasure at one moment.
With a retention of seconds, floors rise every second, and each replica erases and reports at its own phase of that second. So some starts gave phases at which the reports never agreed. This cause is from reading, and was not traced in a failing run.
The replica that sweeps now keeps a sweep for 5 s, and carries it out once every replica has reported that erasure, at whatever moment.
