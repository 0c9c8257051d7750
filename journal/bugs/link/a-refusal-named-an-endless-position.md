# A refusal named an endless position

**Found by** a developer, while working on forks. The `unseen-parting` refusal said that what the plant saved "up to position 18446744073709551615" might be left out.

**Cause.** If the plant has had no election, and none of its landmarks can be checked, nothing bounds the parting. The largest position stands for that, and the message printed it.

**Fix.** The message then names no position. The ruling is the same, and it costs nothing.

**Test.** `Fork.AnUnseenPartingThatNothingBoundsIsGivenNoPosition`.
