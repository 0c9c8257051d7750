# Marks gave other answers after a restore

**Found by** independent tests of billing and of the operator's tools. After a plant or the office was restored, a mark gave another bill
with no refusal. So did a plant's mark at the office after a lineage break.

**Cause.** A mark named a position and no history. A restored site uses positions again, and a break shifts the office's.

**Fix.** A mark carries a hash of the boundary and of the breaks before it, which the scanning replica checks. A source with no matching series is
checked too, since the mark's history may have had some.

**Cost.** Marks are 20 characters longer for each source. 

Marks of earlier releases have no hash, but they have a time by the plant's clock. A restored plant holds an election before it uses a position again. So such a mark is refused if the leader that wrote its position was elected
more than a second after its time. That time is of the query's start, and those releases waited up to three seconds for a leader. So an independent test had a sound mark refused that was
taken during an election (`test_a_mark_that_release_0_2_0_gave_during_an_election_holds`, which is expected to fail). Three seconds were tried, and undone: such a mark is the same as one whose plant was restored
that soon, which then got a wrong answer. Comparing with the write's own time would refuse many sound marks of plants whose clocks differ. This refuses only one that was taken within that difference of an election.

**Beyond a fix.** A plant that is resumed with its memory holds no election, and its clock may resume too. A mark that was taken at one site and is used at the other, after a break, names a position that both have.
In each case the mark's text is the same as that of a sound mark of the history that is there now, so refusing it would refuse every old mark.

**Test.** `test_a_mark_of_another_history_is_refused` and `test_a_mark_of_release_0_2_0_is_refused_by_a_restored_plant` in `tests/test_forks.py`. `OldMarks.KnownBug*` and `tests/test_old_marks.py` show what stays open.
