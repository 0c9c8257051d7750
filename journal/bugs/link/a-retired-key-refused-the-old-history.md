# A retired key no longer proved the old history

**Found by:** An independent test of the operator's tools.

**Symptom:** A plant was rebuilt and ruled on, and its key was changed. A restored office refused the old history's spans from the gateway, and its ruling named no risk.

**Cause:** The key was retired at the head of the present history, whose positions had begun anew.

**Fix:** It is retired at the furthest position of any history that the office knows. A bound for each history was rejected, since a proof's signer says which history it is of.

**Cost:** After a rebuild, a retired key proves positions that the new history has yet to reach.

**Test:** `ChangeOfKey.TheOldKeyStillProvesALongerHistoryFromBeforeARuling`.
