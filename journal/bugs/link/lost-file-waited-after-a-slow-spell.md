# After a slow spell, a lost file held its chain up for two minutes

**Found by** the simulator ("the office lags in calm", seed 5208551 among others). In virtual time, a link of 20 times the live data that had run at twice the live data for 40 s then stood still for 116 s behind six lost files.

**Cause.** There were two.

- The rate that a slow diode was found to take stayed a ceiling for two minutes. Below some four times the live data it left no room for echoes, so a lost file waited for its sealed span, and that for the ceiling's end.
- A diode that barely carried the live data made the sender stop and start, which looked like a diode that polls. The rate of its "visits" then held for 150 s.
  A resend did not lift it, so one simulated chain in some thousands stayed `repairing` at 2% of its link's rate.

**Fix.** While the planned rate is under eight times the live data, a ceiling lasts 2 s, and the plan follows a rise within 2 s. A diode for which no file has waited for two of its rounds does not poll.

One more seed in 8,000 then failed in the same way. A burst of live data just after the spell overdrew an allowance that was still at its least, and that debt held all repeats back for over 10 s.
Now the debt is at most a second's worth, the allowance rises to three quarters of what the diode is seen to take, and it climbs three times as fast while it has no ample room.

A sender learns that a diode is quick again only by trying it, which takes up to 10 s. Files that are lost before then are mended as on the slow link, which took up to 30 s.

**Cost.** On a link that stays so slow, the sender tries a higher rate every few seconds. Lag stayed under a second with live data on a third of the link.

**Test.** `BadDiode.SoonAfterASlowSpellLostFilesAreMendedAtOnceAgain`, `BadDiode.ABurstJustAfterASlowSpellHoldsNoRepeatsBack`.
