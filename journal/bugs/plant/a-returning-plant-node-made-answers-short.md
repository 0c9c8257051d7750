# A plant node that came back for a moment made answers short

**Found by:** An independent test of the fix for queries while a plant node is dead.

**Symptom:** A node is down, and alone keeps some rows, so queries of them get 503. It starts and dies again. For 3 s those queries get 200, without the rows.

**Cause:** A peer whose files end before this node's begin was taken for an empty one that is copying the history.

**Fix:** Only a peer that reports no files is.

**Test:** `FullDisk.AReadIsRefusedWhileANodeThatIsFarBehindStillHasItsRows`.
