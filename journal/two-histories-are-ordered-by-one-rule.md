# Two histories are ordered by one rule

## The problem

A restored plant has the tick that was open at its backup, and so has the history that the office shows. The office told such repeats from new writes by
comparing values, and guessed from two elections within 5 s and 256 entries that some entries had been dropped. That had seven known faults. A resent delete hid later rows. A delete from before a ruling
missed the series that its plant had forgotten, in three ways. And a write near the parting could win or lose wrongly, in three ways, with no trace.

## The choice

The start of the new history, its seam, ranks at the parting: shared part, seam, rest of the old history, rest of the new. What is not provably later never
replaces a value that was shown. The table `conflicts` lists what that decides, and billing withholds what depends on it. [Storage](../docs/internals/storage.md#lineage-breaks) has the rules.

| Question | Options | Why |
|---|---|---|
| Who finds the exact parting | The ruling, once it has the rival's spans; or each replica, from the spans as they come | The replica. A plant that went unheard beyond its repeats cannot give the ruling those spans without a resend. The seam also ends by log time, which no manifest gives for old boundaries. The break holds only bounds, so it never changes, and a ruling that is repeated after an office's restore gives the same seam |
| How to know that two plants ran side by side | By the boundaries' wall times; or by what the office heard | By what it heard. Wall times would cover an unheard overlap too, but a wrong clock would then decide the order |
| What a conflict is | Every row of the seam that loses; or every sample that comes out differently if the seam wins | The second. The open tick is in both histories with equal values, so the first would withhold bills after every restore. It also needs no state: a later write makes both readings equal, and the row goes |
| Where a seam ends | Always 10 s after the parting; or at the plant's own election if that is sooner | At the election. Otherwise the first corrections after an ordinary restore from disks would lose, which is the commonest case. The price is below |

## Wrong guesses

A property test compares the store with one list of ticks in rank order, over random histories with deletes, gaps, up to three forks, power cuts and retention. It found these, and then passed 8,000 seeds.

- **A later shared boundary may not extend the shared part across a gap.** Rows of the gap had been shown as the seam's by then, and a delete's rank moved, so an answer as of an earlier position changed. The shared part is now an unbroken run.
- **Holding the old history's rows for the last break is not enough.** If a second parting was later than the first, the first seam expired alone, and rows that it had hidden came back: 13 of 8,000 seeds failed in ageing. A break now holds what the seams in its reach hold.
- **The retention of all series must end a seam as a rule does.** Between the hiding and the erasing of the old rows, a loser of the seam showed.
- **A copy that is made inside a seam is no later than that seam.** Its own seam ranks at the earlier parting.

No one list can order a history that returns after another stood in: it is later than its own past, and earlier than the other's seam, which ranks before that past. It loses to all that was shown after its parting. Examples test that.

## What remains

The simulator resumes a plant with its memory by running a twin on the same random numbers. In 3 of 1,200 such worlds of forks, a request waited in the snapshot through the plant's first election, and undid a later write of the old history.
In one, the nodes had only just started when the snapshot was taken, so even the plant could not have told it from a request after a restore from disks. It counts as new, and shows in `corrections` unless it brings a deleted sample back with the same value.

## Cost

Three million samples of 1,000 meters, best of six queries, on a busy machine. In the last two columns an ended history has returned, and one million samples are in conflict.

| | 0.3.0, after a restore | Now | 0.3.0, after the return | Now |
|---|---|---|---|---|
| Sum of all | 10 ms | 4 ms | 23 ms | 7 ms; 316 ms the first time, while the seam's copies are made |
| One series | 1 ms | 1 ms | 1 ms | 1 ms |
| Count of `conflicts` | | 2 ms | | 74 ms |

The comparison of values stays for the breaks that earlier releases stored, so the store has more code than before.
