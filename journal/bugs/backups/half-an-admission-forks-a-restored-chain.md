# Half an admission forks a restored chain

- **Status:** Open. No fix has been tried.
- **Found by:** An independent test of the fixes.
- **Shows as:** A backup runs out of room while it copies an admission. In 2 of 12 restores from one, the chain came up `forked` by the history that a ruling had ended. `new-lineage` is refused; `dismiss-fork` and then `admit` mend it. Nothing is lost.
- **Likely cause:** A restore leaves out the admission's breaks. `take_breaks_of_chain` then also clears the retired epochs and the path of the earlier ruling, which stays, so the old history's head passes for a rival. In a simulated office it forked only if that history had an epoch of its own.
- **Test:** `BackupOfAnAdmission.KnownBugOneThatIsCutShortComesUpForkedByTheEndedHistory`, which is expected to fail.
