# An unheard clone overruled later writes

**Found by** reading the rule of the seam, and then staged in a unit test. A copy ran beside the plant, unheard, and later took its place. Its earlier writes would have won over the plant's later ones, with no conflict listed.

**Cause.** Two plants counted as having run side by side only if the office had heard both at once.

**Fix.** They also do if the new one's first election was over 2 s before the old one's last write, by both the plants' clocks and the office's.

That missed two copies. One with its memory holds no election. One that has been off since seems younger than it is, since log time stands still meanwhile.
So the break now records when the old history last wrote, by the new one's log time and clock, and each replica keeps all earlier ticks in the seam.

An independent record of clients' requests found the second of those too, and two more. The overlap was missed if the clock of the replica that placed the seam was fast, or if the office had been restored and so had never compared the old plant's clock.
The office's clock now counts only by its offset from the old plant's. That plant's clock is believed unless its last write lies in the future, since a feigned overlap only lists conflicts.

**Rejected.** Dating the copy's start by the last boundary that is known to be shared. A plant's landmarks thin out, so that can be hours too early, and a plain revert would pass for an overlap.

**Cost.** A plant that is reverted with a slow clock, sets it, and then holds an election looks like a copy that ran earlier and was off. Its writes from before the clock was set lose to the old history's, and are listed as conflicts.

**Tests.** `NamedRisks.APlantThatRanUnheardBesideTheOldOverrulesNoneOfItsLaterWrites`, and the `UnheardCopy` tests.
