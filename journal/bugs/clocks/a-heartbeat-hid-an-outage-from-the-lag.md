# A heartbeat hid a plant's outage from the lag

**Found by** the simulator, once in 20,000 runs.

**Symptom.** A chain that stood before a plant's outage of 19 s showed a lag that left the outage out.

**Cause.** A new leader's log time goes on from the last entry, and the old leader's heartbeats may have passed that. The replica's data ended at such a heartbeat, which it had heard too soon after
its start to know its delay. So it placed the moment by the new leader's clock, after the outage. The second history in that run only kept the chain standing.

**Fix.** At an election, each moment that a replica keeps is moved back to before it. The lag is then null until the data after the outage has come.

**Test.** `Outages.NorAHeartbeatThatRanAheadOfTheLog`.

## Short pauses were left out

An independent check of a record saw lag 2 s too low in a catch-up with failovers. Pauses of up to 1 s and 2% of the data's age do not make the lag unknown, and were not counted either. Now they are added in full, so that lag errs high.
Test: `Outages.AShortOneAfterOldDataIsCountedIn`.
