# A shorter retention freed nothing on a full disk

**Found by** a second independent test of the operator's tools.

**Symptom.** A node that had kept everything ran full. The retention was shortened and confirmed, and the node freed nothing.

**Cause.** Expiry writes a ledger first, and room for that was set aside only while a retention was in force.

**Fix.** It is always set aside. At first that took the room that held spans had just given up for a gap's filler, which an older test showed. So an office that keeps
everything does not grow the reserve while a write waits.

With two of the three voters full, the confirmation could not be recorded either. Each node now keeps 256 KiB in a file, `reserve`, and a write of the directory's log that finds no room cuts a piece off it.
Freeing it all at once, as a plant does, would give it to the replicas.

With that change, `EarlierGapTest.ThePartThatThePlantShares*` failed: its ruling was not refused for `needless-loss`. No data was at risk. The test's power cut brings back, by chance, files whose removal from the spool
was not synced. The reserve's writes changed the draws, so that the replicas between them had all of the shared range and filled it themselves. The ruling then rightly gave up only what the plant never had. The test now removes the spool too.

**Test.** `expiry_test.cc`, `Retention.AShorterOneIsConfirmedWhileTwoVotersAreFull`.
