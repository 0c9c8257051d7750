# Faults that leave no trace

**Found by** a review of the stated limits. In each of the first three cases, a sound site stores the very same bytes as the faulty one. Any rule gives both the same answer,
so it can withhold the wrong one only by withholding the right one too. That shows that the fault cannot be told apart, and not that no fix exists, since Weir may withhold an answer.
An independent review found a possible fix in two cases. Both were tried, and one was kept.

| The fault | The sound twin | What stands guard |
|---|---|---|
| A meter freezes within its `rests`, or between two polls, or catches up gently | A site that took, between each two readings, just their difference | With nothing declared, any standstill at an edge withholds the total. `rests` is the user's word that such a standstill is true |
| A sensor with a deadband dies, and its mean goes on for its `hold` | One that stays within its deadband for that long, and dies only then | With nothing declared, that mean is NULL |
| Most clocks of both sites are fast by the same amount, so a bill is given early, and lines are stamped ahead | The same sites, that much later, with right clocks | Once the clocks go back, the time is withheld. `weir clock accept` names the time up to which bills must be run again |

- **Tried and dropped.** A total was withheld if its meter had no `rests` and was read less often than hourly. That removed the 54 wrong totals of [the census](../../declared-standstills.md), and all 65 right ones of its sound meters that are read every six hours.
  Those get their bills back only by a declaration, and with that the frozen ones are billed again too: 86 wrongly. No declaration can say that a collector never freezes. So the change moves the wrong totals, and stops every invoice of a daily meter at the upgrade.
  Nor is an hour a true border: at any polling period, a shorter freeze repeats no reading. The error is at most one period's energy, and the next bill makes up for it.
- **No other fix is possible for a freeze between two polls.** Take the readings of any sound meter that is polled, and raise the site's load before one poll while lowering it by as much after. If the collector's value froze just before that extra load and thawed
  before the next poll, it stores the very same readings, and the total up to that poll is too low. So every sound series has a faulty twin, at any polling period. A rule that gives no such wrong total gives no total at all.
  Only more evidence tells them apart: a quality field, or the meter's own time on each reading.
- **Fixed.** No mean rests on [a hold that has run out](../trends/a-dead-sensor-had-a-mean-for-its-hold.md).
- A freeze within a declared `rests` stays believed, since the user vouched for it. The census has about 200 such wrong totals, and `suggest` drafts the values that the user vouches for.
- Samples that fast clocks stamped cannot be moved back, since nothing recorded when the clocks went wrong, or by how much at each moment. They are saved samples, so only a user may delete them.

**The last digits of a mean under a mark of 0.3.0** are no bug. That release rounded at each addition, and the sum is now exact. A mark pins the rows and the declarations, and not the program.
The old digits could be had only by keeping the less exact arithmetic, and reading raw rows for it.

**Test.** `EnergyCensus` holds that no sound site gets a wrong total, nor any undeclared one that is read each quarter hour or more often.
`KnownBugAFreezeBetweenRarePollsGivesAWrongTotal` shows the open bug.
