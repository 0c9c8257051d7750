# Thousands of revocations stalled a plant

**Found by:** An independent test of the fix for [restores on new machines](a-plant-on-new-machines-revives-tokens.md).

**Symptom:** A restored plant that had 3,000 revocations in its nodes' files took no write for 14 s.

**Cause:** Each register that changed queued a checkpoint of its own, with all the registers in it. So did each register at a start. An empty node also rewrote its `revoked` file once for each hash.

**Fix:** One checkpoint is written at a time, and the next has all that changed meanwhile. The file is saved once after each batch of registers.

Spreading ten revocations a second was tried first, and undone: an empty node then answered revoked tokens for seconds.

**Cost:** None.

**Tests:** `Substation.ThousandsOfRegistersAtOnceAreSoonInTheCheckpoint` fails without the fix. `test_a_machine_that_joins_at_once_learns_thousands_of_revocations` guards against the attempt that was undone.
