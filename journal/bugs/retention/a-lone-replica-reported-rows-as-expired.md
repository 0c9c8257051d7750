# A lone replica reported rows as expired that it had never hidden

**Found by** reading the code. A model test of three replicas, written for the fix, found three of the cases below.

**Symptom.** An office was stopped and given a longer retention. One replica started, caught up alone, and restarted. When its peers came, all three hid and erased what the old length reached from its new position.

**Cause.** How far a replica had hidden was inferred afterwards, from its position, its settings, the record's version and a flag that the replicas shared. Each earlier fix had added a case to that guess.

**First fix.** A replica followed a setting only while it heard a majority that agreed, and noted how far it had come whenever it stopped. An empty file said that it was following when it was killed, and the next
start then made the note. It answered only while all that it heard hid the same rows. That still inferred what had expired from a position, and independent tests broke it in five ways:

| Case | Why |
|---|---|
| A node was frozen or suspended while its peers were lengthened, and 456 rows became 193 on all three | Their old reports seemed fresh, so it followed the old length over all that it caught up on. Two checks of its clocks missed an office node between two counts, and any machine whose clocks both stood still |
| One node was restored from a file backup, over its folder | The old record and the empty file lay beside new spans |
| A plant was stopped and lengthened, and hidden rows came back | Its live spans are only in the log, so at the start it stood further back than it had hidden |
| Two replicas that had compacted differently leapt ahead together, and differed until their next reports | A file expires with its newest write |
| One odd setting and one cut link stopped all reads | The odd replica followed nothing, and the third waited for it |

**Fix.** What has expired is no longer inferred. It is a note in the record, made before any row is hidden or erased:

1. Each report gives the log time that its sender has reached. Rows age only up to the time that a majority had reached while it had the setting. An old report then does no harm, and both checks of the clocks are gone.
2. What the setting reaches by then is proposed, and becomes a note once a majority has the proposal on disk. The majority that ends a setting notes all of theirs.
3. A read takes over the notes of a majority, and answers once a majority has its own. At the office they travel with the read's confirmation, and at a plant with the reports.

Notes only grow, and any replica hides them, whatever its setting and its files. A note names its lineage and epoch, and erases only what two histories share.
After an upgrade from 0.2.0, the first start notes what its files show to be erased. If that is all that was due, it also notes what 0.2.0 hid in the open seal.
A replica answers nothing for five ticks after it has copied a thinned file, which may overtake the note.

`weir retention --confirm` had answered before any disk had the change. It now waits until a majority reports it.

**What failed.** Without step 2, a sleeper noted up to a second more than its peers had when they stopped. Those rows were due, but queries had shown them under the longer setting. `Moments/Suspended.*` caught it.
An independent test of this fix found three more faults:

| Case | Now |
|---|---|
| A plant node that reported but heard nothing never took a note, and the other two waited for it in every read | they wait only for a node that hears them, and for 1.5 s at most |
| A confirmation on full disks was in no file, so it was undone by a restart | it is written in the ledger's reserve, and the command fails if even that does not work |
| A note moved on inside a compacted file, and a mark lost rows since its hash had only the file's end | the hash has the note's position too |

**On a full disk.** At first an attempt to write a note was enough, since waiting for it would have stopped expiry just when it is needed. Rows then came back if the nodes restarted with a longer setting before any had room.
Now nothing is hidden or erased until its note is on disk, and a full disk can take one: the record has two spares, whose room is taken beforehand and which are written over in turn.
The ledger's reserve is only the last resort, as on a file system that copies on write, since each use may lose it to other writers.

**On a disk that takes nothing.** A read's second replica always had to note all that the read hid. An independent test had one disk fail every write, let a file expire, and killed a peer, which stopped all reads.
But the dead peer had that note on its disk too, so every later majority has it. Each report now says whether its notes are saved, and the second replica is asked only for those that no majority has reported so.
`Retention.ADeathBesideADiskThatTakesNoNote*` shows it. A query that tries the failing replica first takes 3 s longer.

**After an upgrade.** At first the spares were made only on a disk with some room. An independent test upgraded a full replica, which so used the reserve for each note, lost it, and stopped reads once a peer died. They are now tried at each change, such as an expiry, until they are there.
`RowsThatAreDue.*`, `SpareFiles.*`, `RetentionModel.NorWhileDisksAreFullOrFail` and `Retention.WhatExpiresWhileAllDisksAreFull*` show it.

**Left.** If two office disks hang or fail after a proposal is on a majority and before the note is, the third replica hides rows that neither can promise to hide, and reads wait until one disk works.
That moment lasts about 0.2 s for each file that expires. At any other, or while nothing is due, reads go on. Letting a saved proposal stand for the note would end the wait, but is not safe: after a restart, a replica cannot tell a proposal
that a read has relied on from one that no majority ever had. If it then hears of a longer setting, dropping the first brings rows back, and noting the second takes away rows that queries have shown.
For the same reason, reads wait if one disk takes nothing and another replica dies in that moment, or before its next report. `Retention.KnownBug*` show both.

**No fault.** After it has copied a thinned file, a replica waits for five counts, and a plant's waiting read counts every 25 ms. But only rules thin a file, and a plant has none, so that wait never begins there.

**Rejected.** Letting rows age a few seconds past the majority's time would have spared the wait, with the same fault. Expiring by the seal within a file would have changed which marks are refused.

**Cost.** A row is left out up to two seconds later. Each replica writes its record twice for each file that expires, and a plant's read that comes just then waits up to a second. Nothing expires on a replica that hears
no peer, or while the only two that run have different settings, or further than the second replica has come.

**Tests.** `RetentionModel.*` (set `WEIR_MODEL_SEEDS` for more than 40 seeds), `RetentionControlTest.ThatIsKeptAlso*`, `AReplicaThatIsCutOffErasesNothing`, `ANodeThatWasSuspended*`, `WhatHasExpiredOfAnotherHistory*`,
`ExpiredRows.AreTheSameOnAReplicaThatHasMissedACompaction`, and `retention_test.cc` of the office and of the plant.
