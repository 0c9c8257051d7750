# A power cut refused a sound mark

- **Found by:** An independent test of [the check of an expired mark](a-mark-of-another-history-passed.md).
- **Showed as:** A source had expired past an invoice's mark, and its plant had since had a power cut. The invoice was then refused for good, though it needed none of that source's series.
- **Cause:** The election of the mark's leader was dated backwards from the last expired file, by log time. That omits a power cut, so the election seemed to lie after the mark.
- **Fix:** As files expire, the ledger notes the last boundary of each leadership. The election is dated from there too, with no pause in between.
- **What was rejected:** To note the time of the election itself. A plant that is restored from a snapshot may begin with the snapshot's time, and a mark of the other history would then pass.
- **Open:** An independent test took a mark in the first seconds after a power cut. It has the new leader's position and a time from before the cut, just as one of a history before a restore has, and is refused. `KnownBugOneWithANewLeadersPositionAndAnOlderTimeIsRefused` shows it.
- **Cost:** About 35 bytes of ledger for each election, in a field that 0.4.0 skips. Leaderships whose files 0.4.0 has expired have no note, so the refusal stays for those.
- **Tests:** `ExpiredMarks.ASoundOnePassesAfterALongPowerCut`, and `ButThatOfTheOtherHistoryDoesNot`.
