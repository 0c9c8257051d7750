# One failed read destroyed a plant's last copies

**Found by:** An independent test of the fix for unread files. Two nodes had dropped old files for full disks. The third restarted, and one of its files gave EIO for 3 s.
Within half a second it had deleted all its older files, and every node then counted 0 of 12 saved rows.

**Cause:** Its history ended at the unread file, before its peers' began. So it caught up from a peer's floor, which drops all before that. It waited first only if another peer might keep more.
Meanwhile its peers took it for a node that is copying, and answered without its rows.

**Fix:** It waits for its own file, which is tried every 5 s, and raises `last_copy_damaged`. A person can put a sound copy there, or remove the file. A first fix gave up after ten minutes, and at once if the file's bytes were wrong. Its peers refuse the queries that may need its rows, for as long as it reports a damaged file.
Refusing them for any node that is copying was tried first. An independent test then had half its queries refused while a full plant got a new node (`FullDisk.ANodeThatIsCopyingTheHistoryStopsNoRead`).

**A second way:** A node that stayed away, for that reason or any other, until its peers had dropped more than it ever had, still deleted its files, though it had room for them.
It now links them into `store/stranded/` before it takes a peer's ledger. `weir export` includes them, so an office that lacks them goes on to their end. They go by the retention, and before any other file when room is needed.

**Left:** An independent test of that fix gave the nodes equal disks, with the link down beyond its budget. The returning node needed the room for its peers' files, and dropped the oldest stranded ones within seconds, before any export.
It cannot hold both, and the plant cannot know whether the office lacks them. Waiting for a person would leave the plant on two nodes after every such absence, and has not been tried. `StrandedKeeper.KnownBug*` shows it.

**Rejected:** A store with holes, so that queries could read them. What lay between is on no node, and may have corrected any of their rows, so such an answer could show a value that had been replaced.
Refusing every query that reaches their times would last until they are dropped, and then give the answer that it gives now.

**Cost:** With a damaged file, the plant runs on two nodes until a person acts. Stranded files take room that nothing else needs, and are not scrubbed.

**Test:** `KeeperWithABadSector.*`, `StrandedKeeper.*` and `test_a_node_that_its_peers_have_outrun_still_exports_its_last_copies`.
