# A second upgrade barred a token that nobody had revoked

**Found by:** An independent test of rolling back.

**Symptom:** A plant is upgraded, a collector's token is changed, and the plant is rolled back. The token is made again under the old release. At the next upgrade it gets 401 on every node, with no audit row.

**Cause:** Each revocation was also noted by name and position, to bar secrets whose hash an earlier release had not kept. The rollback forgot that position, and the new secret got a lower one.

**Fix:** Only an earlier release's changes are noted so. Their positions are in the copy that a rollback goes back to.
Noting only its revocations was not enough: an independent test revived the first secret of a token that had been changed under 0.1.0.

**Beyond any fix:** The old release may itself have changed the token between the copy and the upgrade. A secret that it makes after the rollback then looks like one from before that change, which must be barred. The node logs the token's name.

**Cost:** One more entry for each revocation.

**Test:** `test_a_token_made_again_after_a_rollback_outlasts_the_next_upgrade`.
