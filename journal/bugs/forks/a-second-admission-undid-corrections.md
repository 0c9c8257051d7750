# A second admission undid corrections

**Found by** an independent record of clients' requests. Two gaps of one history were given up, and their exports were admitted one at a time. The later gap's corrections and deletes
lost to the earlier gap's writes, in half of the runs. It was certain after a restart of the office, or a rebuild of the plant. `conflicts` listed them.

**Cause.** Only a head tied a late run to its history. An export's head lies beyond the gap, so the replica dropped it as one that the store had passed. The two runs then counted as two histories, of which the first to be admitted wins.
A second rule, that two runs of the followed history belong together, ended at the next ruling.

**Fix.** Giving up a gap already stores the hashes at both its ends: the break has the first, and the next era begins with the other. The planner now finds the places in the store that are proved to go on from a run, and
asks one function how far the histories of two places are one. That replaces the rule about the followed history. A run that does not reach its gap's end still needs a head, so a head is kept while it is such a proof.

**Rejected.** A further field in the gap's break, with the followed history's epochs. A run has no epochs without a head, so that would have proved nothing more.

**Tests.** `TwoGaps.*`: with no rebuild, one before and one between the admissions, each also after a restart, and with the saved heads deleted.
