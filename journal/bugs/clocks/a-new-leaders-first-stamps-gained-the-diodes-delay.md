# A new leader's first stamps made `complete_through` too late

- **Found by:** The history checker, in one run of `test_the_promises_hold_while_a_gateway_fails_in_a_storm`.
- **Showed as:** The office was complete through a time 32 ms after a saved write that it lacked. One plant clock was 90 s fast, and the plant's nodes had been restarted. Eight more runs did not show it, so the cause below comes from reading the code.
- **Cause:** A leader that has heard only one other clock stamps by the later of the two, and goes back once it hears the third. The office took a stamp's lead from a later file, which said none. Only the office's own clocks then bounded the time, and they cannot see the diode's least delay. The sender had the same mistake: it paired the time of an earlier moment with the present lead.
- **Fix:** A file dates the moments around it by the earlier of the office's clocks and two of the plant's. The sender adds to the lead what its clock has fallen since the file's moment.
- **Cost:** While most of a plant's clocks are slow, a backlog from before that is dated as early as they are.
- **Test:** `NewLeader.ItsFirstStampsDoNotGainTheDiodesDelay` and `Sender.TheLeadOfAFilesTimeIsFromWhenThatWasRead`.
