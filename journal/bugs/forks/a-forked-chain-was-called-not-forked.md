# `new-lineage` said that a forked chain was not forked

**Found by:** The history checker, in one storm of a few dozen. The office lost power during a ruling, and the link was then dead. The operator repeated the command, was told that the chain
"is neither halted nor forked, or no plant has been heard to follow", and took the first try to have worked. The chain stayed forked.

**Cause:** One message stood for two causes, of which one means "done" and the other "try again".

**Fix:** Each cause has its own.

**Test:** `Fork.ARulingThatHasNoPlantToFollowSaysSo`.
