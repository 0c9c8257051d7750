# One dead node made the office fill all its other disks

**Found by** an independent test of the office.

**Symptom.** Four nodes had a fifth of headroom each. One died, the others copied its chains until they were full, and no chain advanced.

**Cause.** Placement counted chains, and never looked at bytes.

**Fix.** A move begins only if the chain fits, with the others that are on their way there and a tenth to spare. It is given up if that falls below a twentieth.
The margin is a share of what the node stores, not of its disk, so that a small office on a large and busy volume can still move. A chain that
fits nowhere raises `no_room_to_move`.

**Cost.** Such a chain stays on two copies until someone adds room.

**Tests.** `NoneBeginsOrGoesOnThatWouldFillADisk` and `AChainThatFitsNowhereRaisesAnAlarm` in `moves_test.cc`.
