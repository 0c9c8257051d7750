# A new leader could miss a stall of its diode for good

**Found by** reading the sender, after `test_ftp_sees_a_stall_though_its_listings_are_refused` had failed once on a very busy machine. That run's stall began a second after an election. Ten runs on a starved core did not repeat it, so this is the likely cause, and not a proven one.

**Cause.** A diode that takes few files counts as stalled only after three of its usual gaps between two files. The first gap of a leader was counted from the start of its clock.
If the diode then stalled with a file waiting, the sender stopped writing, but neither raised `outbox_stalled` nor stopped its window's clock.

**Fix.** A gap counts only for as long as a file has waited.

**Cost.** None.

**Test.** `OutboxGauge.AStallShowsThoughANewLeadersFirstFileHasJustLeft`.
