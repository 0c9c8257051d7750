# Rollups that outlast their rows

**The problem.** Phasors are 85% of the bytes, and after some months most people want only their trend. Once the rows are gone, a rollup cannot be made again, and needs all the care that rows get.

| Option | Verdict |
|---|---|
| Replicate the rollup files | Not built. Repair, gates, moves, backups, claims and the scrub would each need a second kind of file, and replicas' rollups differ in their bytes and ranges |
| Write the summaries as rows of the thinned file | Not built. The row checksums must add up, and a thinned file shows what it has lost by having no rows of it |
| **An annex in the thinned file** | Chosen. It appears in the same rename that erases the rows, and no code that copies files had to change |

The price is the first 31 samples of each series in each file, and larger rollups that repeat the annexes.

A rule says `+rollups` in its stored pattern. A field of its own would have had to reach the stage in a file's name, the floors, the test for shortening and the hash in a mark. In the pattern, it reaches them all.

A trend reads 32 rows before its period, and there are none. So it reads on both sides until it has enough summaries, and a gap in them matters only if nothing sound follows it.
Against a store that kept its rows, 10,792 random trends were equal and none differed. Another 39,208 were refused: that test's edges, holds and late writes are awkward on purpose.
