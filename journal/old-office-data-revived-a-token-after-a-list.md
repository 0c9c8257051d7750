# Data from before `--keep` revived a token that was revoked after it

**Found by:** An independent test of the operator's tools.

**Symptom:** The office is restored with `--keep`, and a token is revoked. Later the former data folders are put back, with `access` in place. The token reads again, with no alarm.

**Cause:** A note with a list that the data has never had was taken for a drill's, and ignored whole.

**Fix:** Such a note still grants nothing, and its list does not count. But what was revoked or replaced after the list stays revoked. If it was a drill after all, on the office's own machine, a token too many stops.

**Beyond any fix:** A rollback to 0.2.0 gives the office a new origin, and that release keeps no hash of a revoked secret. Its note is then the same as that of another office which revoked a token of the same name,
and one office must never impose its tokens on another. The manual has the operator move the note aside and repeat the revocations, as after reverting every machine.

**Test:** `Access.DataFromBeforeAListRevivesNothingThatWasRevokedAfterIt`.
