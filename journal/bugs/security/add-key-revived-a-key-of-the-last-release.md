# `add-key` after a restore revived a key that 0.4.0 had revoked

**Found by:** A review of the fix that gave each key a fate.

**Symptom:** Two machines were restored with a list, and given a new key. The third returned with a revocation from 0.4.0, and the old key went on working.

**Cause:** Only commands at level 5 noted a fate.

**Fix:** A node derives the end of a key from its audit rows, or from the keys that its backup has and its note lacks. Such an end yields to a later entry under the same list, since 0.4.0 may have added the key again. Deriving ordinary fates was rejected for that reason. An independent test broke the first form twice. An end stayed after 0.4.0 had added the key again, so that is now noted too. And 0.4.0 erased the retired form that an end held, so all is now in the entry's name.

**Test:** `test_a_key_added_after_a_restore_revives_none_that_the_last_release_revoked`, and `access_ends_test.cc`.
