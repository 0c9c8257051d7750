# A lone replica reported rows as expired that it had never hidden

**Found by** reading the code. A model test of three replicas, written for the fix, found three of the cases below.

**Symptom.** An office was stopped and given a longer retention. One replica started, caught up alone, and restarted. When its peers came, all three hid and erased what the old length reached from its new position.

**Cause.** How far a replica had hidden was inferred afterwards, from its position, its settings, the record's version and a flag that the replicas shared. Each earlier fix had added a case to that guess.

**Fix.** One rule replaces them. A replica follows a setting only while it hears a majority that agrees, and whenever it stops it notes how far it had come. An empty file, `following`, says that it was following when it was killed.
The next start then makes the note, and removes the file, before it takes a span. A full disk can still remove a file, which is why that is no field of the record.

The same rule, and one more, end these:

| Case | Now |
|---|---|
| A replica that was cut off went on erasing while its peers were lengthened | it erases nothing |
| With one node down and two settings, the node that had not restarted went on expiring alone | both stop |
| A replica showed expired rows for a tick after it opened, and after a peer's confirmation | it answers, and confirms reads, only while every replica that it hears reports the same rules and notes |
| A note of another history, such as a returning replica's of a plant that was since rebuilt, would have erased young rows | a note names its lineage and epoch, and erases only what the two histories share |
| After a shortening, a replica that had missed a compaction hid single seals while its peers kept the whole file | each reports its edge and its next file, and an edge inside a peer's file is noted |
| A replica that lagged had copied a thinned file from one that was ahead, and lacked rows that the third showed | noted likewise, and it answers nothing for five ticks after such a copy, which may overtake the report |
| An upgrade from 0.2.0 brought a longer setting, and one replica had erased more than another (found by an independent test) | the first start notes what its files show to be erased. If that is all that was due, it also notes what 0.2.0 hid in the open seal |
| A replica on a new disk forgot the reads that it had confirmed | it also notes the edges that it last heard |

**What failed.** An independent test of the fix froze a node while its peers were lengthened. On waking it took the reports that had waited in its sockets for fresh, caught up, and then noted all that the old length
reached, so every node erased it. A replica that finds over 2 s between two counts, by either clock, now follows nothing for 3.5 s, by when those reports are stale. Its reads wait as long, once rows have expired.
A further test suspended a plant's machine, and 456 rows became 193: a plant's wall clock is the median of its nodes', which is carried on by the monotonic clock and so showed no gap.
A plant node now looks at its machine's own clock before it applies an entry or catches up (`Moments/Suspended.*`). An office replica looks only at each count.
A machine on which both clocks stood still cannot tell. It follows the old setting until its peers' next reports come, so what it catches up on in that moment can expire by it.

**Left.** Each replica reports only its next file. Two that have compacted differently, and leap past those files together, can differ until their next reports. The model shows that about once in a thousand seeds.
Expiring by the seal within a file would end it.

A replica answers only while all that it hears hide the same rows. So if one has an odd setting, and its link to a second is cut, it follows nothing, and the third waits for it. No node then answers, where the
two that agree used to. `Retention.KnownBugAnOddSettingAndOneCutLinkStopAllReads` shows it. No fix has been tried.

**Rejected.** Hiding only what the record notes would be simpler still, but every expiry would then hold up reads, and a catch-up would hold them up throughout.
Making the gate wait would have covered only the start.

**Cost.** Nothing expires on a replica that hears no peer, or while the only two that run have different settings. Once rows have expired, reads wait for up to 0.4 s at the office, and 1.5 s at a plant, when a
replica restarts or the retention changes. They wait up to 3 s if that replica dies again just then. Each start and each loss of the majority costs a synced write or two.

**Tests.** `RetentionModel.NothingGoesEarlyOrComesBack` (set `WEIR_MODEL_SEEDS` for more than 40 seeds), `RetentionControlTest.ThatIsKeptAlso*`, `AReplicaThatIsCutOffErasesNothing`, `ANodeThatWasFrozen*`, `WhatHasExpiredOfAnotherHistory*`,
`ExpiredRows.AreTheSameOnAReplicaThatHasMissedACompaction`, `Retention.NoReplicaShowsRowsThatAnotherHasJustLeftOut`, `Substation.ANodeThatHasJustStartedShowsNoExpiredRow`.
