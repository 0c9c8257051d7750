# One failed read destroyed a plant's last copies

**Found by:** An independent test of the fix for unread files. Two nodes had dropped old files for full disks. The third restarted, and one of its files gave EIO for 3 s.
Within half a second it had deleted all its older files, and every node then counted 0 of 12 saved rows.

**Cause:** Its history ended at the unread file, before its peers' began. So it caught up from a peer's floor, which drops all before that. It waited first only if another peer might keep more.
Meanwhile its peers took it for a node that is copying, and answered without its rows.

**Fix:** It waits for its own file, which is tried every 5 s, and raises `last_copy_damaged`. A person can put a sound copy there, or remove the file. A first fix gave up after ten minutes, and at once if the file's bytes were wrong. Its peers refuse the queries that may need its rows, for as long as it reports a damaged file.
Refusing them for any node that is copying was tried first. An independent test then had half its queries refused while a full plant got a new node (`FullDisk.ANodeThatIsCopyingTheHistoryStopsNoRead`).

**Left:** A node that stays away, for that reason or any other, until its peers have dropped more than it ever had, still gives up its files. What lay between is then on no node, and a store is one unbroken run,
whose later files need the names and positions of the earlier ones. The node can hold either its old rows or a third copy of the new ones. The link has finished with the old, and on equal disks the node would have dropped them too had it been up.

**Cost:** The plant runs on two nodes until a person acts.

**Test:** `KeeperWithABadSector.*`.
