# A replaced node's address was kept when it should go, and lost when it should stay

**Found by:** Two independent tests. A test copy of a plant, with addresses of its own in its settings, called the real plant's replaced node and stopped it. And a plant that was restored from before a replacement waited for ever for a node that ran.

**Cause:** The address from `weir replace` lived in the data folder, and always counted over the settings. The command needed a quorum.

**Fix:** A node notes what its settings said when it heard of a replacement. If they have changed since, they count. `weir replace` works without a leader: the address spreads in the nodes' reports, and only its audit row goes into the log later. At first the address did too, and a second independent test saw a typo commit after its correction. The gate's alarm gives the command.
Following the address that a peer reports by itself was rejected, since a machine that was replaced by a change of settings alone would then answer gates again.

**Cost:** A copy of a data folder that no release since 0.2.0 has opened has no such note, nor has an emptied node of a copy. They prefer the replaced address, unless the third node has a note and uses the address in their config.
Without that word of the third's, any emptied node whose config was later than the replacement waited for ever.

**Test:** `Strangers.AConfigThatChangesAfterAReplacementCountsOverIt`, `Strangers.NodesThatWaitAtTheirGatesAreToldOfANewAddress`, `Strangers.AMistypedAddressDoesNotUndoItsCorrectionOnceThereIsALeader`,
`Strangers.AnEmptiedNodeLearnsFromTheThirdWhetherItsConfigIsLaterThanAReplacement`.
