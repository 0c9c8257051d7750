# Two close outages halted a chain for good

**Found by** the project's own tests, and on real processes by an independent test. Two outages of 40 s, a second apart, halted a chain with a budget of 45 s, on a link that was nearly idle.

**Cause.** The window held one outage and three catch-ups, however much link was spare.

**What no design can do.** The sender sees no outage. If it sends nothing about a sample once that has some age, outages in a row that outlast this age take the sample.
If it sends every sample for ever, healing takes ever longer, and ends with the plant's retention. So the number of outages in a row is part of the budget: `budget.outages`, by default 3.

**Fix.** A link with room sends the spans that have left the window plain, in passes like a resend's. A link without room lengthens its window instead, which takes no link, since any mix helps any outage.
The office still raises `gap_unsent` while such a gap waits for its pass, because a resend is quicker by hours. The alarm now says how often the gap is still sent.

**What failed on the way.** A first attempt had only the plain passes, and was taken back when some fifty tests failed. Those failures had these causes:

- Most tests need a gap that stays open, and made one with an outage of two or three times the budget. Any fix heals those. They now set `budget.outages=1`.
- A pass sent slices of the largest size, which made files uneven and raised the lag on a slow diode. The tail now has slices as small as its mixes.
- A link of 7 or 20 times the live data has no spare room at all, so passes alone could not heal it.

The new course of the sender's tests also showed these, which are mended:

- A longer window listed each span a third as often, so a link that failed in a rhythm could leave one unlisted for a whole catch-up.
- A pass kept files open that a full disk had dropped, and writes were refused.
- After stalls that had looked like a diode that polls, the sender kept its wider spacing of files, went back to a rate from the middle of a stall, or went by a visit of very few files.

Mixes over the longer window on every link were not built. A gigabit's leader would have to read three times as much from its disk, up to 960 MB/s.

`Sender.RepeatsThatASlowDiskHoldsBackShowInTheStatedCatchUp` demanded a stated catch-up of over twice the budget when each task of the plant takes up to 2 s. That held only while the search for a file size had yet to end, which without a tail was so for one seed of four.
Afterward the repeats have their full rate, and such a statement would be false. So there the test accepts the budget's time, if the longest outage then really heals within it.

**Cost.** By `weir plan`, at 150,000 samples a second: the default budget takes 22.7% of a gigabit for 20.9%, and needs a link of 240 Mbit/s for 217. With `fastest`, 8 hours heal in 101 s for 99.
On 100 Mbit/s, 15 minutes heal in 92 s for 73, and 8 hours in 21 min 7 s for 20 min 36 s. The leader there reads 152 MB/s for 60.
On a full link of under about 50 times the live data, plant, gateway and replicas keep three windows of files. A plant whose disk is full gives the older two up, and takes writes.

**Still a limit.** A link of under five times the live data, with a budget that `weir plan` refuses, carries under one copy for repeats. Three outages would need a window of up to ten, and it stays at three.

**Tests.** `OutagesInARow.*`, `NarrowLink.HealsTwoCloseOutages`, `NarrowLink.HealsThreeCloseOutages`. `tests/test_outages_in_a_row.py` runs the tail beside the real release 0.4.0, which skips the new fields of manifests and notes, so none is behind the format level.
