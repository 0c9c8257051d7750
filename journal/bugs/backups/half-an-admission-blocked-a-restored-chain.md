# Half an admission blocked a restored chain

- **Found by:** An independent test of the operator's tools.
- **Showed as:** A backup ran out of room while it copied admitted spans, and still verified. After a restore the chain showed a part of them, and forked. From the next ruling on, every query got 503 for good.
- **Cause:** An admission is a break for each run, and a last one that resumes the chain's own history. A backup adds breaks one by one, so it could end in a run's era, which nothing would ever end.
- **Fix:** A restore leaves out the breaks and eras of an admission whose last break the backup lacks.
- **Weighed:** Writing those breaks together would leave eras in the backup that its list of breaks does not name.
- **Test:** `AsideTest.ABackupThatIsCutShortRestoresAllOfAnAdmissionOrNone`.
