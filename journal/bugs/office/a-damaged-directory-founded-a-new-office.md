# A damaged directory founded a new office

**Found by:** An independent test of the fix for an unread directory.

**Symptom:** An office of one grew to three while its `directory` file had wrong bytes. The three founded a new office with no override, and the file was overwritten. The audit and the rulings were lost, and
a chain that had had a lineage break stayed unreadable, with no alarm that named the cause. Without growth, the same damage healed.

**Cause:** A file that fails its checksum loaded as the settings, for the log or the peers to fill in. The settings of a growing office have three seats, so the node opened a new log and never read that of the lone node.
The peers had nothing. A missing file went the same way.

**Fix:** A node that has no directory and no log of a seat replays its lone log first, and then grows as usual. If that log is damaged too, or a founder has a damaged copy and no log at all, as just after a restore
or an upgrade from 0.1.0, the node stands aside as for a bad sector. The new nodes then refuse an override. An office of one refuses to start in that state.

Letting the node start as an office of one was rejected. It would have answered queries, though its disk may be from before an earlier growth, and it could have grown from a half-replayed log.

**Cost:** A founder with a damaged copy and no log waits for a quorum of the others, where one used to do.

**Tests:** `LostDirectory.*`. Four of the six fail without the fix; the other two guard what worked.
