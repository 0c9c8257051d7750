# A copy of a plant of 0.2.0 revived a token

**Found by:** An independent test of what the manual excused.

**Symptom:** A plant was copied, upgraded, and revoked a token. The copy was put on new machines, started with no list, and obeyed that token.

**Cause:** Data of that release names no file of revocations, and has the same bytes as at its first upgrade.

**Fix:** The file system tells the two apart: a copy's log was made after its last entry was written. An independent test showed that the folder's age is not enough, since a nightly mirror keeps its folders. So each segment's counts too. A copy needs the old machine's file, or `weir token keep`. That command now also finds the tokens that are only in the log. The folders of `weir history` passed for copies at first, and now get an empty mark. Asking at every upgrade was rejected, since it would stop the ordinary one.

**Cost:** The list is also asked for if the data was moved for the upgrade, or the file system records no time of birth. An image of a whole disk, or a mirror that writes into its old files, keeps those times and counts as a revert.

**Test:** `test_a_copy_of_an_early_release_on_new_machines_revives_no_token`.
