# Admitted ticks lack a name that another run has

- **Found by:** An independent test of the office.
- **Showed as:** The file that began a series came after a ruling. `admit` took it together with that series' later ticks, which a gap parts from it. Those show under a key with `unnamed:`, for good.
- **Cause:** A run takes names only from history that hashes link to it.
- **Open.** Taking the name from a run that only its elections link would put samples into the wrong series where a plant was resumed with its memory. No safer proof has been tried.
- **Test:** `Admitting.KnownBugTicksLackANameThatAnotherRunHas`, which is expected to fail.
