# Half an admission forked a restored chain

- **Found by:** An independent test of the fixes.
- **Showed as:** A backup ran out of room while it copied an admission. In 2 of 12 restores from one, the chain came up `forked` by the history that a ruling had ended.
- **Cause:** A restore leaves out the admission's breaks. It then also forgot the retired epochs and the path of the earlier ruling, so the old history's head passed for a rival.
- **Fix:** It forgets them only if it leaves out a break that is no admission's.
- **Test:** `BackupOfAnAdmission.SoDoesOneThatIsCutShort`.
