# Full disks stopped the sender, and the plant then dropped what the office never got

**Found by:** An independent test of the plant. The office missed 20 s of a 30 s budget, and the plant's disks filled. The plant sent nothing more, and 50 s later all three nodes dropped files that the office lacked. With two full disks it also answered no query.

**Cause:** Only a leader sends, and two full disks leave none. A file could be dropped by its age in log time, which a node reckons on without a leader. Reads append to the log, so they failed too.

**Fix:** A file goes once the link's window has passed it, or once a running sender has been held up for longer than the budget (`HeldUpClock`). Neither clock runs without a sender.
That alone would leave a full plant down for good. So writes get 503 while a quarter of the reserve is still free, and a `headroom` file is given back if another program takes the rest. It is made before the node starts: a disk that filled in the first second once found none.

The first version took the allowed hold-up from the sender's stretched catch-up time. In a stall the link's measured rate is nil, so that time is no measure. The configured budget is used instead, and a backlog that moves gets one more outage budget.

The clock also rests while the outbox fails beside a full disk, which it may be on. At first "full" meant no room for writes, and a second independent test then blocked writes for good with a diode's server that was down. It now means fuller than the node's own writes can make it.

That test also upgraded a plant in mid-stall, and writes waited for a whole new budget. With no note to start from, the clock now counts one seal's length for each file that has not left.

A plant that is upgraded with two disks already full has no `headroom` to give back. No fix is possible there while all its files are young: a query needs a leader, a leader needs a vote and an entry on two disks,
and the only bytes that could be freed are saved samples that the link has not had its chance to carry. `Substation.KnownBugTwoFullDisksWithNoHeadroomStopQueries` shows it.

**Cost:** 16 MiB of each disk. Writes stop up to 256 MiB earlier. A full disk frees its first file after 8 h 30 min of sending, not 8 h 20 min of any time. A program that also takes the headroom still stops the plant, but no file ages meanwhile.

**Test:** `FullDisk.TimeWithoutALeaderCountsAgainstNoFile` and the four after it; `test_a_plant_with_full_disks_refuses_writes_and_goes_on_answering`.
