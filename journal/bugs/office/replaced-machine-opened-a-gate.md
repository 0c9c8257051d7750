# A replaced machine answered a gate, and a saved write was lost

**Found by:** An independent test of the plant. A replaced node's old machine was switched on again. A survivor lost its disk, asked the old address from its config, and went on without a write that only the new node had. `weir replace` was also accepted while the old node ran, if the asked node could not hear it.

**Cause:** Peers were known by name alone, and the new address lived in the data folder. `replace` went by what one node had heard.

**Fix:** Each message of the log says which entry last replaced each voter. One whose sender does not know of its own replacement is ignored, and so are that machine's reports. A gate does not count a peer that knows of a later replacement, until it has learned of it too.
Comparing URLs was rejected, since two configs may name one machine differently. `replace` now needs the third node's word as well.

**Cost:** About 20 bytes a message. `weir replace` is refused while the asked node cannot hear the other survivor.

**Test:** `Fitness.AReplacedMachineDoesNotAnswerTheGateOfAnEmptiedNode`, `Strangers.AReplacedMachineAnswersNoGateAndHidesNoDeath`, `Strangers.ANodeThatOnlyTheThirdHearsIsNotReplaced`.
