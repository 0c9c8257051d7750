# A successor plant aged the old rows

**Found by** an independent test of the operator's tools. A new cluster ran beside the old one before it took over. With a retention of 25 s,
an old row was erased 3 s after it was written.

**Cause.** A row's age adds up the log time of all later eras, and counted the new plant's from its first span.

**Fix.** A break records the new history's log time at the ruling, and that era counts from there. Its own earlier rows do too, since ages must fall along the history.

**Cost.** What the new plant wrote before the ruling stays longer, by its age at the ruling. Breaks of earlier releases count as they did.

**Test.** `Age.WhatANewPlantWroteBeforeTheRulingDoesNotAgeTheOldRows`.
