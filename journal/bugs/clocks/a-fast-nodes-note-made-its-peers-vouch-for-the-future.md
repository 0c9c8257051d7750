# A fast node's note made its peers vouch for the future

- **Found by:** An independent check of a record.
- **Showed as:** One of a plant's clocks was 0.9 s fast, and that node took lines without a time. The other nodes then gave a `complete_through` up to 0.85 s ahead, and `values_at` at that time was wrong in 80 of 100 answers. No alarm was raised.
- **Cause:** Before it stamps a line, a node notes the time in the log. It noted its own clock, and every node states at least what was noted. `weir clock accept` made the same mistake.
- **Fix:** Both note only a time that two clocks have reached, as a query does.
- **Cost:** None.
- **Test:** `CompleteThrough.NorDoesItsStampOnALineMakeItsPeersStateThatTime` and `NorDoesItsAcceptanceOfTheClocks`.
