# A delete missed the series that its plant had forgotten

- **Found by:** An independent test of the operator's tools.
- **Showed as:** After a plant was restored or rebuilt, `weir delete` succeeded, but the office went on showing and billing matching series that only the old history had.
  If only such series matched, the plant logged nothing.
- **Cause:** The plant turned the pattern into its own series ids, and only those crossed the diode.
- **Fix:** The pattern crosses too, and a reader matches it against the series of the earlier eras. The plant logs a confirmed delete even if it knows no matching series.
  The pattern travels as a second audit event, which `audit` does not show. So spans, ledgers and backups keep it with no new version, and it never expires.
- **Rejected:** A new field in the deletion needs new versions of the span and the ledger. Parsing the audit's sentence is ambiguous, and would change answers as of existing marks.
  So deletes that earlier releases made hide what they always did, and must be repeated.
- **What failed:** At first every delete of the new history counted. An independent test showed two that hid rows which were written after them: one that was sent again from a gap, and one that waited while a rebuilt plant stood in.
  The pattern now has its log time, and counts only if that is after the ruling. No wall clock is compared.
  The test also had `--db scada/autogen` hide forgotten series of `scada`. That name is now refused if the plant has no matching series to tell by.
- **Later:** A delete between the restore and the ruling still missed those series, until [the seam](../../two-histories-are-ordered-by-one-rule.md) gave every delete a rank.
  A second test showed the same if the ruling is repeated after the office is restored, or a further one comes first. So it is if an idle plant's log time resumes from its last entry, below the ruling's.
- **Cost:** After a break, a scan that a delete reaches into splits the key of each selected series that the plant had forgotten. With 40,000 such series and 2,000 different deletes, queries took 0.5 to 2 s in place of under 0.1 s. A confirmed delete with a misspelt key leaves a row in `audit`.
- **Tests:** `ForgottenSeriesTest.*`, `Machine.ADeletionCarriesItsPatternEvenIfNoSeriesMatches`, `test_forgotten_series.py`.
