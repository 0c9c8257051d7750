# A shorter retention freed nothing on a full disk

**Found by** a second independent test of the operator's tools.

**Symptom.** A node that had kept everything ran full. The retention was shortened and confirmed, and the node freed nothing.

**Cause.** Expiry writes a ledger first, and room for that was set aside only while a retention was in force.

**Fix.** It is always set aside. At first that took the room that held spans had just given up for a gap's filler, which an older test showed. So an office that keeps
everything does not grow the reserve while a write waits.

**Left.** With two of the three voters full, the confirmation cannot be recorded. A reserve of 256 KiB, from which a write of the directory's log cuts a piece when it finds no room, fixed that.
It was left out because `EarlierGapTest.ThePartThatThePlantSharesIsResentAndOnlyTheRestIsGivenUp` then failed: its ruling was not refused for `needless-loss`. The cause is unknown, and may be a race that the reserve's writes only exposed.

**Test.** `expiry_test.cc`.
