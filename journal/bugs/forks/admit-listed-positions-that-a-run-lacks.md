# `admit` listed positions that a run lacks

- **Found by:** An independent test of the fixes to forks.
- **Showed as:** A run behind a gap was listed and audited from the parting on, so lost positions seemed to have been recovered.
- **Cause:** The text took the run's start from a field that is set only once the break is recorded.
- **Fix:** It takes the later of the run's first span and its parting.
- **Test:** `Admitting.ALaterRunGoesOnFromOneOfItsHistoryAcrossAGap`.
