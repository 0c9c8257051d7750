# Going back to 0.4.0 was untried, and the last backup for it was easily lost

**Found by** an independent reading of the manual. After `weir upgrade finish`, the nightly run overwrote the only backup that the old release could restore. The steps had no copy of a plant either.
Several new fields were also written before `finish`, and had never been given to the real 0.4.0.

**Fix.** The steps name both copies. `finish` says to keep the last backup, which at that moment is still fit. It does not ask, since that would break scripts, and cannot know whether a copy exists.

**What was tried.** 0.4.0 reads annexes with spare rows, hot or cold, and refuses only the quarter hours that need those rows. It verifies, continues and restores this release's backups, and heeds its revocations.
A replica of 0.4.0 ignores `asks_expiry`, and so answers as that release always did. No format had to change.

**Limit.** A file that a replica of 0.4.0 thins has no spare rows. So `trend` refuses a quarter hour with a late write there, also after the upgrade.

**Test.** `tests/test_going_back.py`, and `test_both_sites_are_upgraded_under_load_and_keep_all`.
