# An emptied replica copies a strayed peer's spans

**Found by** a developer, while working on forks. Two histories parted in a gap, and one replica took the clone's for the chain's own. Another was emptied during the fork, and filled itself from that one.
After `dismiss-fork --accept held-data` the fork came back.

**Cause.** A stopped chain starts no pull for held spans, but a pull for applied ones takes the held ones too. The dismissal drops only those of a replica whose own choice was the clone.
The emptied one sided with the majority, so it keeps the clone's spans, and its peers then copy them.

**Not fixed.** A second `dismiss-fork --accept held-data` ends it. That deletes all that waits behind the gap, and the plant must send it again. Two changes were weighed, and neither was built:

- Copying no held spans during a fork would lose the only copy if all replicas are emptied in turn.
- Dropping the copies at the dismissal needs a record of which peer each span came from. Without it, the real history's spans would go too.

**Test.** `PartedInAGap.KnownBugAnEmptiedReplicaCopiesWhatAStrayedPeerHolds`.
