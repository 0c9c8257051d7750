# A dead plant's gap could not be given up

**Found by** an independent test of the replicas. `retire` advised `new-lineage`, which said that the chain was neither halted nor forked.

**Cause.** The ruling needed a halt and a manifest in memory. A silent chain never halts, and a restart forgets the manifest.

**Fix.** A chain that has long been silent goes on from the first span behind its gap, in the store or the pool. The simulator found the second of those, in a cramped office.

It later found two more cases. After one gap was given up, a cache told the plant's last head again, so the plant seemed alive and the next ruling skipped unsealed ticks. A chain now stays silent across such a ruling.
And a pooled tick that continued the chain was not applied, since no head led to it. In a silent chain that has never forked, it now is. Doing so in a live one kept a replica from opening during a fork. A review saw that such a tick could be a rival's, so any sign of another history turns this off.
A replica that had never heard the plant, as after a move, did not apply such a tick either, and the next ruling skipped it. It now does once a gap has been given up.

**Rejected.** Allowing the ruling at any gap. Short gaps are normal on a lossy link.

**Tests.** `NamedRisks.TheGapOfADeadPlantCanBeGivenUpAfterRestarts`, `headless_ticks_test.cc`, and the story `dead_plant`.
