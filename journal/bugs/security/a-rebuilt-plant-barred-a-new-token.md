# A plant that was rebuilt between two upgrades barred a new token

**Found by** an independent test of [an earlier fix](a-second-upgrade-barred-a-live-token.md). It is open.

**Symptom.** A plant is upgraded, and then started on empty data folders under the old release. A token is made there under a name that was in use before. After the next upgrade it gets 401.
A plant that is rebuilt before its first upgrade is not affected.

**Cause.** The first upgrade notes the position at which the old release last changed each token. A rebuilt plant counts its positions anew, so its secret looks like one that a restore has brought back.

**Why it stays.** The note would have to name its history. But a token's register has only a position, and can reach a node from a peer before any span has. A wrong guess would revive a revoked secret, which is worse.
A token that this release makes under that name works.

**Test.** `test_a_token_made_in_a_plant_that_was_rebuilt_between_two_upgrades_works` is expected to fail.
