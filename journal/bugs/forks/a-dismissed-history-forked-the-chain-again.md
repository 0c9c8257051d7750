# A dismissed history forked the chain again

**Found by** the simulator. The office had followed a restored plant unawares, and late files of the original then forked the chain.
After each `dismiss-fork` the next of them forked it again.

**Cause.** A dismissal retired only the epochs that the store lacked. The original had held no election, so its epoch was one that both histories have.

**Fix.** That epoch is retired too, once the store has gone on to a later one. The store then has all of it that is its own, so nothing is lost.

**Test.** `ReplaySieve.ADismissedHistoryThatStayedInASharedEpochForksTheChainOnlyOnce`.
