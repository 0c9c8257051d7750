# The first late ticks of an old history were dropped

**Found by** the tests of [`admit`](what-a-ruling-left-out-could-never-show.md). An old plant's last half second of files came after the ruling. Its ticks never reached the pool, and no alarm was raised.

**Cause.** A node skips a tick whose positions the office has, unless a replica says that another history is about. A replica says so only after it has heard such a file's head. A running plant repeats what was skipped until then, but an ended one does not.

**Fix.** If a file's head is behind the office's position, the node keeps each of its ticks that it has not seen before, and asks the replicas for it by its hash.

**Cost.** A question for each tick of a file that is over 1,024 ticks late, or that comes late to another node than its first copy did. Each chain's list of ticks takes about 150 kB.

**Test.** The short cases of `FilesAfterARuling`.
