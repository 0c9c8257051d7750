# New plant tokens were refused

**Found by:** Two independent tests. The manual's way to a new admin token gave one that got 401, if `admin` had ever been revoked. And a token from `weir token add` got 401 from both followers for up to 0.1 s.

**Cause:** A revocation is kept by name, and counts over the tokens file. A follower learns of a commit with the next heartbeat.

**Fix:** `weir init --update` gives a renewed token a name of its own, such as `admin.renewed-3f9a1c`. `weir token add` returns once each running peer has reported the token.

**Cost:** `weir token add` takes up to 0.5 s longer. A renewed token's name, which is also its PostgreSQL user, is in the `tokens` file.

**Test:** `test_a_renewed_admin_token_works_though_the_first_was_revoked`, `test_a_new_token_works_on_every_node_at_once`.
