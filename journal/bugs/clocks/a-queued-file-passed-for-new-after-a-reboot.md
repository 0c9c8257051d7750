# A queued file passed for a new one after a reboot

**Found by** an independent check of the record. A plant's clocks were fast, its diode queued for a minute, and one office machine was rebooted meanwhile. As the queue drained, `complete_through` leapt to the present.

**Cause.** The reboot took away that replica's measure of the delay, and it then counted none.

**Fix.** It takes the two sides' clocks to be as far apart as they last were, which it has saved or has from its peers.

**What failed.** At first that held for any leader. An independent test of the fix showed that the time then stood still for a plant that came back with another clock. It now holds for a new leader only until its files keep a steady pace.

A clock that went fast within the queue still hid the delay, which was [mended later](a-clock-that-went-fast-in-a-queue-hid-it.md).

**Test.** `FastPlant.AReplicaWithoutABaselineTakesNoQueuedFileForANewOne`.
