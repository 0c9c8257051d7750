# An ended history forked the chain again after an admission

- **Found by:** An independent test of the fixes to forks.
- **Showed as:** Late files were admitted while the plant was off. The plant was then rebuilt or restored, and followed. The history that this ruling ended forked the chain again, from a gateway's cache, and no ruling led on.
- **Cause:** A ruling retires the elections of the newest era. After an admission that era lacks those from before it.
- **Fix:** It also retires those of the eras that the newest one resumes.
- **Test:** `Admitting.ARulingRetiresTheElectionsFromBeforeAnAdmission`.
