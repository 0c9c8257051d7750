# A dead diode was reported as working

**Found by** an independent test of the link. The diode died while the plant had no leader, and the office said `plant_no_quorum`, "Its diode works", for good.

**Cause.** The last file's word on the quorum never aged.

**Fix.** That alarm needs a file within the time of `office.silence`. After that it is `silent`, which adds that the plant had no quorum when last heard.

**Cost.** None.

**Test.** `LinkAlarms.ADiodeIsSaidToWorkOnlyWhileFilesCome`.
