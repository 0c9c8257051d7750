# A node that was cut off showed what no query saw

**Found by** an independent check of a record.

**Symptom.** For 5 s after the replica at which the diode delivers was cut off, its node showed a lag near 0 and a position that no query got.

**Cause.** The status took its peers' last reports as current for 3 s, and then went by its own replica. Only after 5 s did an alarm say so.

**Fix.** Once the reports of a majority are late, the position is the last that a majority was known to have, and the lag grows with the silence.

**Test.** `Overview.ANodeThatHasJustBeenCutOffShowsNoMoreThanQueriesGet`.
