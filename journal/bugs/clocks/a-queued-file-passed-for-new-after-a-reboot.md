# A queued file passed for a new one after a reboot

**Found by** an independent check of the record. A plant's clocks were fast, its diode queued for a minute, and one office machine was rebooted meanwhile. As the queue drained, `complete_through` leapt to the present.

**Cause.** The reboot took away that replica's measure of the delay, and it then counted none.

**Fix.** It takes the two sides' clocks to be as far apart as they last were, which it has saved or has from its peers.

**Test.** `FastPlant.AReplicaWithoutABaselineTakesNoQueuedFileForANewOne`.
