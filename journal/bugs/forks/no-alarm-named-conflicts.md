# No alarm named conflicts

**Found by** a review of the manual's promises. After a ruling, a write in the seam can lose to the old history. Only the table `conflicts` and a withheld bill said so, and nothing led an operator to either.

**Cause.** Conflicts were found only when a query asked for them.

**Fix.** Each replica searches a new seam once, and raises `conflicts` at the first that it finds. It searches again until none is left.

**Cost.** A replica reads the times of its seams once after each start. While the alarm stands, it spends up to a twentieth of one thread on the search.

**Test.** `UnheardCopy.ItsConflictsRaiseAnAlarmUntilTheLastIsSettled`.
