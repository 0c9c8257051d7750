# One halt needed many resend codes

**Found by** a check on real processes that a chain halts with a code that works wherever a small link cannot heal it. After two outages on a link of 3.9 times the live data, the chain halted again once its code had been used.
After an outage with failovers, the code named three positions, of six gaps.

**Cause.** The code covered only the gaps that had left the plant's window, or only the first gap if that was overdue. But half a ladder that has lost one of its rungs heals every other sealed span, and leaves a comb of gaps.
They leave the window one by one, over as long as the outage lasted. With the default budget that is a new code every two minutes, for eight hours.

**Fix.** The code goes on to the last gap that is older than twice `budget.catch_up`. A younger one is left out, or each lost file would change the code and stretch it to the present.

**Cost.** A resend also carries what the office holds between those gaps.

**Test.** `LinkAlarms.OneCodeCoversAllGapsThatHaveLasted`.
