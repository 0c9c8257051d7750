# A power cut made a fast plant's time too late

**Found by** an independent check of the record. A plant with a fast clock was off for 40 s during an outage that halted its chain. After an office node restarted, or got a new disk, `complete_through` passed 40 s of writes that the office lacked. A catch-up did the same.

**Cause.** The office bounded a moment by when the last file left, less the log time between the two. Log time omits the pause before an election, so that bound was too late by the pause, and the fast stamp did not correct it.

**Fix.** A moment before the last election is also dated forward from the last moment that the replica dated, which it saves. A replica that began empty leaves such moments to its peers. If none has a time, it takes off the lead that the plant's clock has now.

**What failed.** At first a restarted replica that had begun empty dated its data before it had heard its peers.

**Test.** `fast_plant_test.cc`.
