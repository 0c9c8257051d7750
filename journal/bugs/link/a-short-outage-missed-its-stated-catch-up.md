# A short outage could take a third longer than stated

**Found by** `Sender.EachStatedCatchUpIsWithinAFifthOfTheTruthAlsoOnAFollower`, once the tail gave it a new course. It took 20.5 s, for a stated 15.

**Cause.** The sweep sent runs of about eight spans. A short outage got one such run in about its whole catch-up, sooner or later by where the sweep stood. Eight outages of 15 minutes took 11 to 20.5 s.

**Fix.** A run holds about two spans. The same outages take 14 to 17 s, for a stated 15 to 17.6. A window of very few spans has the same runs as before.

**Cost.** More spans wait at the solver for the next run to complete them.

**Test.** The same, again with the default budget.
