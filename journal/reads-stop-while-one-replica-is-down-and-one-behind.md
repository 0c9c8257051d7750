# Reads stop while one replica is down and one is behind

**Found by** a run of 140 chains, which lost a node during a catch-up, and by a test of full disks. Not fixed.

**Cause.** The dead replica may have confirmed the leading one's position. So the one that is behind must reach that before it can confirm a read.

**What cannot work.** Answering from the lower position would go back behind reads that have ended.

**What could.** The leading replica knows the last position that a peer agreed to. It could answer as of that position, after the third has
recorded it as a floor, which needs no room on its disk. Every later read has one of the two. That changes the rules of every read, and each
answer would need the status of an earlier position. It has not been built, since the stall ends by itself once the third replica has caught up or has room.

**A second look.** The rows need no floor: a position on which the leading replica and the dead one agreed is on both their disks, and every later read has one of the two. The answer would be as of that position or the third's,
whichever is later. The obstacle is `complete_through`. The leading replica cannot know whether its last confirmation arrived, and so which of two times the dead one gave. The earlier may go back behind that read, and the later
may be unknown to the other two, so that their next read goes back. The third would have to record the later one before each answer. That was not built either.

**Test.** `Gate.KnownBugADeathWhileTheThirdCopyIsBehindStopsReads`.
