# A connection's first write was cut after 10 s of silence

**Found by** a second independent test of the clients.

**Symptom.** A write with a valid token that paused for 12 s got 503. As a connection's second request it was saved.

**Cause.** The time allowed to strangers was raised only after the first answer.

**Fix.** It is raised as soon as the token is accepted.

**Test.** `test_a_connections_first_write_may_pause_like_any_other`.
