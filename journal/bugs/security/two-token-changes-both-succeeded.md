# Two changes of tokens that exclude each other both succeeded

**Found by:** An independent test of the commands. Two `weir token add` of one name both printed a secret, of which one was dead. The last two admins each revoked their own token, and left none.

**Cause:** Each node checked the change before its commit.

**Fix:** The leader checks again, one change at a time: at the office when it plans the command, and at a plant under a lock, after a round through the log.
A check when the entry is applied was rejected for the plant, since a node's registers may be ahead of its log. So two changes can still cross there if the lead changes between one's check and its commit.

**Cost:** A plant's change of a token takes three more rounds through the log.

**Test:** `test_of_two_changes_of_tokens_that_exclude_each_other_one_at_most_succeeds`, `TokenRace.*`.
