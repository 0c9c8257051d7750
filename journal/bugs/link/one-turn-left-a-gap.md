# One whole turn of repeats left a gap

**Found by** the simulator, in about one world of 10,000. The office heard 50 files, which is the budget's catch-up time, and lost five of them in one run. The budget allowed for a tenth. One span stayed unsolved until the next turn.

**Cause.** That span had 12 shards, of which any four would do. All 12 left within seven files, and nine were lost. Parity is sized for shards that are spread over many files.

The outermost pass of [the overlay](../../overlay.md) leaves the youngest third of the window to its last round, and carries it under the older spans in the two rounds before. But what it carried was cut short, to allow
for new spans. So the oldest spans of that third were not carried. They went only once in a turn, and there within a sixth of it.

With the default budget that sixth is 80 s, which is about the spread that the parity assumes. With a catch-up of a minute or less, one run of lost files can cover most of it.

**Fix.** The pass leaves to its last round only what its earlier rounds have room to carry. The other spans go with the older ones, over two rounds.

In a model that knows shards by name, 6,000 catch-ups with budgets of 5 and 20 s each lost one run of a tenth or a fourteenth of their files. Before the fix 98 were late, and after it 7. Those 7 had lost 14 or 20 files in a row,
where the budget's mean was two. Loss comes by chance, so no amount of parity makes the first turn certain. A later turn then heals the gap.

**What failed on the way.** Carrying all young spans in both rounds, however many have joined, healed no more of those cases. It made a catch-up in a storm take 569 s, and not 502.
Sizing the parity for a sixth of a turn was not built. It would multiply the parity of small budgets.

**Cost.** In `link_overlay table`, no catch-up grew by more than 7 s, and most shrank a little. An outage of just under half the window now sometimes heals a tenth before its pass is over.
So the office shows a time left from 55% of the window, and not from 45%.

**Test.** `Nest.OneTurnGivesEverythingThoughAnEighthOfItIsLostInOneRun`.

Going back to 45% was measured, with eight phases of each outage. From 45 to 51% of the window, three or four of them heal 10 to 20% before the time shown. From 54% on, none is off by more than 4%.
