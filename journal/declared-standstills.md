# A standstill is vouched for by a declaration

## The problem

A register stands still when its site takes nothing, and also when a collector repeats a frozen value. Release 0.3.0
told the two apart by the meter's habits: its timetable, how its other rests end, and how steeply it catches up. That took
about 1,000 lines and 40 constants, and still billed wrong totals, since some freezes read exactly like rests. Nobody
could explain a verdict to a customer.

## The measure

`EnergyCensus` in `src/query/billing/energy_sites_test.cc` bills a month for 7 kinds of register, 13 kinds of load and 12 events. The
figures are of four seeds for every register; the test itself runs one for those that are read each minute. That makes 1,456
sound sites, and 2,912 whose collector freezes or whose meter dies. A site's declared `rests` is its longest true standstill,
and its `energy_max` is its highest true quarter hour and a tenth more.

| | Sound: right | wrong | withheld | Faulty: right | wrong | withheld |
|---|---|---|---|---|---|---|
| 0.3.0, which guesses | 1,311 | 0 | 145 | 776 | 189 | 1,947 |
| Nothing declared | 156 | 0 | 1,300 | 39 | 54 | 2,819 |
| `rests` declared | 1,364 | 0 | 92 | 616 | 202 | 2,094 |
| `rests` and `energy_max` declared | 1,425 | 0 | 31 | 550 | 182 | 2,180 |

- The population is made to rest: nine loads of 13 stand still at midnight, three registers of seven repeat their values, and half of the
  sound events put a shutdown or a power cut on an edge. Of the 64 untroubled sites that always move, all are billed with nothing declared.
- The 54 wrong totals with nothing declared are all of registers that are read every six hours, whose freeze repeats no reading. 0.3.0 got each of them wrong too.
- A declaration makes about as many wrong totals as the guesses did. A freeze that is shorter than `rests`, and catches up within `energy_max`, is believed.
  What has changed is that a person chose those bounds, and that an auditor can check them.
- The 31 sound sites that stay withheld have a small register, which had time to turn in a silence or a shutdown.

## What was tried

| Option | Result | |
|---|---|---|
| Let a rise that ends a standstill be four times the third-highest such rise, so that boilers need no `energy_max` | With `rests` alone, 49 more sound sites are billed, but wrong totals go from 210 to 259: frequent freezes vouch for each other | dropped |
| Doubt a standstill's first reading only if the step to it fell short | Not run. It needs two more constants, and misses a value that froze late in that step | every reading of a standstill is doubted |
| Doubt a fixed number of readings after a standstill | Not run. Eight would miss the catch-ups of 12 and 20 polls that 0.3.0 saw, and 64 would withhold two months of a daily meter | the doubt goes by how fast the register runs |
| End that doubt at the first step that is not too fast | An uneven load hides a catch-up: 92 of 312 meters that were modelled apart from the census, most of them faulty, were wrong. With the doubt lasting until the last fast step, 35 are, and 38 more sound sites of the census need `rests` | dropped |
| Let a good `quality` vouch for a standstill | A frozen collector may repeat its quality too, and a quality that is sent on change lasts for ever. Queries that give `quality` today would have got wrong totals where they got NULL | dropped; give `rests := 'forever'` with a quality that can be trusted |
| Count every repeat as a standstill | A meter that is polled each second, or refreshed each minute, would never be billed undeclared | dropped |
| Ignore every repeat of up to a minute, since a reading that far from an edge counts anyway | Of those 312 meters, over 30 got a wrong total where 0.3.0 gave NULL | dropped; a brief repeat must also be of the meter's usual length, or end with its least rise |

A standstill that begins or ends with a fall or a leap is never vouched for. In the model of `energy_total_test.cc`, that withholds 18 of 344
billable totals at sites with one trouble, where 0.3.0 withheld 3. They are resting meters that were reset or exchanged without a serial number, or whose newest
reading is wild. The rule stays, because a filler and a dead meter that is replaced read just the same.

I had expected the declared bills to be wrong less often than the guessed ones. They are not, and the gain is in the undeclared case and in rules that can be followed.

## Cost

Billing went from 2,708 lines to about 2,050. The best of nine queries, in three runs of each release, on a busy machine:

| ms | 0.3.0 | Now |
|---|---|---|
| A month's totals of 150 meters | 113, 168, 167 | 68, 108, 66 |
| Their quarter hours | 147, 173, 156 | 76, 106, 66 |
| Two weeks of a meter that is read each second | 71, 81, 76 | 38, 43, 39 |
