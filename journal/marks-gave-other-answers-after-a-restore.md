# Marks gave other answers after a restore

**Found by** independent tests of billing and of the operator's tools. After a plant or the office was restored, a mark gave another bill
with no refusal. So did a plant's mark at the office after a lineage break.

**Cause.** A mark named a position and no history. A restored site uses positions again, and a break shifts the office's.

**Fix.** A mark carries a hash of the boundary and of the breaks before it, which the scanning replica checks. A source with no matching series is
checked too, since the mark's history may have had some.

**Cost.** Marks are 20 characters longer for each source. Marks of earlier releases have no hash, and still cannot be checked.

Such a mark's `complete_through` might tell: a restored plant's epoch begins after it. That check is not built. It would miss a plant that was resumed with its memory,
and refuse sound marks of plants whose clocks differ.

**Test.** `test_a_mark_of_another_history_is_refused` in `tests/test_forks.py`.
