# Five expected failures had become tests on other steps

**Found by** a review of changed tests. Each was run again on the steps on which it had failed.

| Test | Had changed | On its first steps |
|---|---|---|
| `NoRoom.ABacklogHealsWithRoomForOnlyAPartOfIt` | waited 90 s, not 30 | Heals in 15 to 17 s. It has its 30 s again. Without a tail it does not heal, which is a known issue |
| `NamedRisks.DeferredUploadsDoNotMakeARestoredPlantTheOldHistory` | the old plant ran 200 ms longer | Passes, and has its timing again |
| `Draft.AsksBeforeItMakesNumbersOfWhatWereCodes` | other input | Passes, and has that input too |
| `TwoDisksWithoutAFreeByte.StopNoQueries` | asks as a query does | It used to read through the log. Only the plan of a delete still does that. Full logs have an expected failure of their own |
| `TimeLeft.AfterARestartHalfWayTheShareDoneGoesOnFromThePeers` | the meter is given its peers' share | Fails. With no peer to ask, the share done still begins anew, so that is an expected failure again |

No test had checked that a replica hands its peers' share to the meter. `ShareDone.AReplicaThatRestartsHalfWayGoesOnFromItsPeers` does.

`ThroughAGateway.NoRepeatCrossesTheWan` rightly no longer demands that a gateway write no live span, since [that lost data](../link/a-cache-forgot-the-unsealed-end-of-a-history.md). Its bound on the WAN is unchanged.

**Cost.** None.
