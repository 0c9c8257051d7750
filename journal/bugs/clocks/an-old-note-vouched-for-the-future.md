# An old note vouched for the future

- **Found by:** An independent test of [a fix](../trends/slow-plant-clock-hides-latest.md#a-slow-one-of-two). No release had it.
- **Showed as:** A plant was queried while all its clocks were an hour fast, and they were put right. Later one node was down, and another restarted ten minutes fast. Its `values_at` gave a value five minutes from now.
- **Cause:** Of two clocks that differ, the time in the register `passed` decides. It was taken for a witness though the clocks had since contradicted it.
- **Fix:** A leader whose clocks are behind that time marks it as doubted in the log. A doubted time is still withheld, but raises no node's own. Nor does one that is ahead of both of a node's clocks.
- **Cost:** If it was the step back that was wrong, a node with a slow one of two clocks withholds `complete_through` until another node has answered a query.
- **Test:** `CompleteThrough.ATimeFromFastClocksIsNoWitness*` and `ThreeClocks.OfOnlyTwoATimeThatIsAheadOfBoth*`.

## If no leader sees them put right

Open. All clocks are five minutes fast during a query, one node dies, and the other two restart, one right and one ten minutes fast. On real nodes, `complete_through` was then 225 s ahead, and right without that query.
The two see just what they would if the earlier clock were slow and the note right, so no rule can give a right time in both cases. Withholding it in both would cost a plant that has lost a node its
`values_at` and bills for a single wrong clock. It takes two clocks that were never seen right; once a leader has seen most of them right, the note is doubted.
`CompleteThrough.KnownBugATimeFromFastClocks*` shows it.
