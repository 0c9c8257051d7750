# One failed read destroyed a plant's last copies

**Found by:** An independent test of the fix for unread files. Two nodes had dropped old files for full disks. The third restarted, and one of its files gave EIO for 3 s.
Within half a second it had deleted all its older files, and every node then counted 0 of 12 saved rows.

**Cause:** Its history ended at the unread file, before its peers' began. So it caught up from a peer's floor, which drops all before that. It waited first only if another peer might keep more.
Meanwhile its peers took it for a node that is copying, and answered without its rows.

**Fix:** It waits for its own file, which is tried every 5 s, and raises `last_copy_damaged`. A person can put a sound copy there, or remove the file. A first fix gave up after ten minutes, and at once if the file's bytes were wrong. Its peers refuse the queries that may need its rows, for as long as it reports a damaged file.
Refusing them for any node that is copying was tried first. An independent test then had half its queries refused while a full plant got a new node (`FullDisk.ANodeThatIsCopyingTheHistoryStopsNoRead`).

**A second way:** A node that stayed away, for that reason or any other, until its peers had dropped more than it ever had, still deleted its files, though it had room for them.
It now links them into `store/stranded/` before it takes a peer's ledger. `weir export` includes them, so an office that lacks them goes on to their end. They go by the retention.

**A third way:** At first they also went before any other file when room was needed. An independent test of that fix gave the nodes equal, full disks, and the returning node dropped them all within seconds, for third copies of its peers' old files.
It now drops those copies as it fetches them, as a node on a small disk does, and stranded files only for what that cannot free. A node with [more room than its peers](../backups/one-lone-file-cost-all-the-stranded-ones.md) is the exception.
On 64 MiB disks, a node with 19 MiB kept all, and one that had left with a full disk kept the newest 30 of 42 MiB. Both had kept nothing. They rejoined in 6 s and 13 s, before and after. The copy can fill so small a disk between two measurements, but the node does not vote yet.

**What still goes:** The oldest stranded files, if they do not fit beside the files that the link still needs. The node would have dropped them had it stayed. Keeping them would leave samples that have yet to arrive on two nodes,
and a node that cannot send them if it leads, for the sake of files that the link has had its whole budget for.

**What failed:** Dropping stranded files only when no other may go. Under a rising load, one file became free at each turn, which was too little, and the node refused writes.
Keeping them until its newer last copies outweighed them: an independent test showed a node with a larger disk dropping those as they arose, which turned `gap_unsent` into `gap_lost`.

**Rejected:** A store with holes, so that queries could read them. What lay between is on no node, and may have corrected any of their rows, so such an answer could show a value that had been replaced.
Refusing every query that reaches their times would last until they are dropped, and then give the answer that it gives now.

**Cost:** With a damaged file, the plant runs on two nodes until a person acts. Stranded files are not scrubbed. While they take the room, files that the link has finished with are on two nodes only.

**Test:** `KeeperWithABadSector.*`, `StrandedKeeper.*`, `StrandedOnEqualDisks.*` and `test_a_node_that_its_peers_have_outrun_still_exports_its_last_copies`.
