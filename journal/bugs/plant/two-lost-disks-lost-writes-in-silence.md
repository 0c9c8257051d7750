# Two lost disks lost writes in silence

- **Found by:** A drill in which a plant's leader and its busy follower died with their disks during an outage, and empty nodes took their places.
- **Showed as:** The last 9 to 30 acknowledged writes were gone. Neither site had an alarm or an audit row.
- **Cause:** The boot gate took two empty answers for two nodes that were behind. The writes cannot be kept, since both of their disks are gone. But the plant could have known.
- **Fix:** The gate counts the nodes that lack entries: by an empty or cut log, by what a peer remembers them to have confirmed, or by ending a minute before what a peer has trimmed. Two are tidings of a possible loss.
  These travel with the vote, and the new leader appends the audit row straight after its opening, so no crash can come between. Every node raises `writes_may_be_lost` for a day plus the outage budget. An override, and an interim that has lost both copies, raise it too.
- **A wrong first try:** The gate compared each peer's answer with what the other peer remembered. The two answers can be seconds apart, so 3 of 150 seeds with one bad disk raised the alarm. The gate now asks a second time before it believes a loss.
- **Not found:** Two disks that are put back by under a minute or two, while the survivor restarts too. It then knows no more than that they are behind.
- **Tests:** `Announcing.*`. `Simulation.TheLossOfTwoDisksIsAlwaysAnnounced` announced 2,400 of 2,400, of which 1,238 had really lost entries. The storm with one bad disk at a time requires that none is announced: 26,000 bad disks gave none.
  With real processes, `test_the_office_hears_that_two_lost_disks_may_have_held_writes`.
