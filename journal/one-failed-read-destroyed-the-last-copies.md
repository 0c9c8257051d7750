# One failed read destroyed a plant's last copies

**Found by:** An independent test of the fix for unread files. Two nodes had dropped old files for full disks. The third restarted, and one of its files gave EIO for 3 s.
Within half a second it had deleted all its older files, and every node then counted 0 of 12 saved rows.

**Cause:** Its history ended at the unread file, before its peers' began. So it caught up from a peer's floor, which drops all before that. It waited first only if another peer might keep more.
Meanwhile its peers took it for a node that is copying, and answered without its rows.

**Fix:** It waits for up to ten minutes for its own file, which is tried every 5 s. Its peers refuse the queries that may need its rows, for as long as it reports a damaged file.
Refusing them for any node that is copying was tried first. An independent test then had half its queries refused while a full plant got a new node (`FullDisk.ANodeThatIsCopyingTheHistoryStopsNoRead`).

**Left:** If the file's header is wrong, or stays unreadable, the sound files around it still go. A store is one unbroken run, whose later files need the names and positions of the earlier ones, and no node has that file.
Waiting for good would keep a third copy of nothing new, for the sake of rows that the link has finished with. Damage that is found while the node runs drops nothing.

**Cost:** In that case the plant runs on two nodes for ten minutes.

**Test:** `KeeperWithABadSector.*`.
