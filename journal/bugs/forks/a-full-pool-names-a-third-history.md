# A full pool names a third history

- **Found by:** The simulator, in about one world in a hundred with a cramped office.
- **Showed as:** `new-lineage` named `third-history` for a few ticks, though the plant had only two histories. The simulated operator did not accept that risk, and so never resolved the fork.
- **Cause:** By reading: gaps part those ticks from both histories, and the full pool has no room for the spans that would link them by hashes. A pool with room names the risk too while those spans have not been sent. So the refusal is true: nothing proves whose they are.
- **Open:** The office still asks. No fix has been tried. Trusting the ticks by their position would hide a real third history with no risk named.
- **The simulator's operator** now accepts that risk as a last resort: once it has stood for 35 s, with a pool that is full.
- **Test:** `UnprovedTicks.KnownBugTheyAreCalledAThirdHistory`, which is expected to fail.
