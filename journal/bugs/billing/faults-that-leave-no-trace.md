# Faults that leave no trace

**Found by** a review of the stated limits. In each of the first three cases, a sound site stores the very same bytes as the faulty one. Any rule gives both the same answer,
so it can withhold the wrong one only by withholding the right one too. That shows that the fault cannot be told apart, and not that no fix exists, since Weir may withhold an answer.
An independent review found a possible fix in two cases. **Both are open bugs, and neither fix has been tried.**

| The fault | The sound twin | What stands guard |
|---|---|---|
| A meter freezes within its `rests`, or between two polls, or catches up gently | A site that took, between each two readings, just their difference | With nothing declared, any standstill at an edge withholds the total. `rests` is the user's word that such a standstill is true |
| A sensor with a deadband dies, and its mean goes on for its `hold` | One that stays within its deadband for that long, and dies only then | With nothing declared, that mean is NULL |
| Most clocks of both sites are fast by the same amount, so a bill is given early, and lines are stamped ahead | The same sites, that much later, with right clocks | Once the clocks go back, the time is withheld. `weir clock accept` names the time up to which bills must be run again |

- **Open.** To withhold undeclared meters that are read every six hours would remove the 54 wrong totals of [the census](../../declared-standstills.md). A sound meter that is read so would need one declaration to get its bill.
- **Open.** A finite `hold` that has run out shows that the sensor died at some time within it. Its mean could be withheld or flagged. That touches no breaker, whose hold is `forever`.
- A freeze within a declared `rests` stays believed, since the user vouched for it. The census has about 200 such wrong totals, and `suggest` drafts the values that the user vouches for.
- Samples that fast clocks stamped cannot be moved back, since nothing recorded when the clocks went wrong, or by how much at each moment. They are saved samples, so only a user may delete them.

**The last digits of a mean under a mark of 0.3.0** are no bug. That release rounded at each addition, and the sum is now exact. A mark pins the rows and the declarations, and not the program.
The old digits could be had only by keeping the less exact arithmetic, and reading raw rows for it.

**Test.** `EnergyCensus` holds that no sound site gets a wrong total, nor any undeclared one that is read each quarter hour or more often.
`KnownBugAFreezeBetweenRarePollsGivesAWrongTotal` and `test_a_hold_that_has_run_out_gives_no_plain_mean` show the open bugs.
