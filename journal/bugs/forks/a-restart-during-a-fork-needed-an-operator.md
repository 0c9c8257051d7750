# A restart during a fork needed an operator

**Found by** reading the runbook. One replica had taken a clone's history while it was cut off. When a second restarted, it waited at its gate
until folders were moved by hand.

**Cause.** A starting replica cannot trust its disk, so it did not know which of its peers' histories it had once confirmed.

**Fix.** The peer knows. An open replica says how far reads with it may have gone: where it stood when it opened, or its furthest agreement since.
If the starting replica has that boundary, nothing else of that peer's was shown, and the gate passes it. The peer first disowns any agreement that is still on its way.

**What is left.** If the differing peer has restarted too, all that it has may have been shown. Two runs then look the same: in one the third
replica kept its disk, and in the other it confirmed that peer's history and then went back to an older disk. They need opposite answers, so
the replicas wait. The same holds for a replica that started empty, and copied the history that was never shown.

**Tests.** `Gate.AReplicaThatRestartsDuringAFork*`, `Gate.AReplicaOnAnEmptyDisk*` and `Gate.KnownBugTwoRestarts*`.
