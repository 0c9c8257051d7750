# Data from before `--keep` revived a token that was revoked after it

**Found by:** An independent test of the operator's tools.

**Symptom:** The office is restored with `--keep`, and a token is revoked. Later the former data folders are put back, with `access` in place. The token reads again, with no alarm.

**Cause:** A note with a list that the data has never had was taken for a drill's, and ignored whole.

**Fix:** Such a note still grants nothing. But all that it has as revoked or replaced stays so. At first only what came after the list counted, and an independent test revived a token that was revoked before it.

**Cost:** What the list left out cannot be told from that. So if a drill's machine is given the real office's data folder, and keeps its `access`, those tokens and keys stop.

**Beyond any fix:** A rollback to 0.2.0 gives the office a new origin, and that release keeps no hash of a revoked secret. Its note is then the same as that of another office which revoked a token of the same name,
and one office must never impose its tokens on another. The manual has the operator move the note aside and repeat the revocations, as after reverting every machine.

**Test:** `Access.DataFromBeforeAListRevivesNothing`.
