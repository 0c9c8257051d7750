# A backup run cut a damaged journal that was the only copy

**Found by** an independent test of the operator's tools. One byte was wrong in the journal of a backup in `earlier/`, whose rows the office had erased. The next `weir backup` cut the file there, and with it all later rows.

**Cause.** A backup opened its journals as a store does, which cuts one at damage since its peers have the rest.

**Fix.** A backup never cuts a journal. The run stops and names it, as it does for a damaged span file.

**Cost.** It also stops if the office still has those rows, since what follows the damage cannot be read to tell. A person then moves the journal out of the backup.

**Test.** `AsideTest.ADamagedJournalIsLeftAsItIsUntilAPersonMovesIt`.
