# One nameless sample held up an old history's last ticks

**Found by** an independent test of the operator's tools.

**Symptom.** After `--accept old-gap`, one sample of a series that was new in the gap kept all later ticks from being shown. The next ruling could only delete them.

**Cause.** That tick waits for a name which nothing will bring. It is next in line, so the ruling saw no gap that it could offer to give up.

**Fix.** Such ticks count as a gap, and `old-gap` goes on from the first one after them that has all its names.

**Test.** `NamesTest.TheTicksAfterOneThatLacksANameCanBeGoneOnFrom`.
