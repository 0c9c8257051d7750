# A drill with the office's addresses or list revoked live access

**Found by:** A review of the fix for a drill's note.

**Symptom:** One machine came back with the `access` file of a drill. What the drill had left out or revoked stopped working in the office, and with the same list the drill's new tokens worked there.

**Cause:** One note at the office's addresses was enough to impose its list. And two lists with the same names passed for one restore.

**Fix:** A list that the data never had is weighed like that of a restore: it is dropped if a quorum remembers the office without it. An independent test showed that data which was copied without its note must not count toward that. What an earlier list left out is never taken from a note. A list names the addresses at which it came into force.

**Cost:** Such a node counts as down until it has heard enough of the others, which in an office of three is both.

**Beyond any fix:** A `revoke` command in a drill at the office's own addresses leaves the same note as one after a real restore, from which the office later went back to its old data. It must count.

**Test:** `test_the_note_of_a_drill_at_the_same_addresses_revokes_nothing` and `test_a_drill_with_the_offices_own_list_changes_nothing_in_it`. `test_nor_does_a_revocation_in_that_drill` is expected to fail.
