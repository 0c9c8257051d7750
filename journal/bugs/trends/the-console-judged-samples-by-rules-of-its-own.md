# The console judged samples by rules of its own

- **Found by:** Using the page in a browser, on sensors with bad samples, long holds and former names.
- **Showed as:** COMTRADE had 0 V from a frame marked `valid=false`, and left out a held tap position with no notice. "Raw samples as SQL" and "All time" lacked the samples under a former name.
  The legend gave a bucket's extreme as the value at a later time. A typed time was an hour off where the node's and the browser's zone rules differed.
- **Cause:** No table gave single samples as `trend` judges them, so the page had its own partial copies of the rules for quality, fillers and names. The node read typed times, and the browser printed them.
- **Fix:** The table `readings` uses the code of `trend` for those three, and the page's copies are gone. A value that may be outdated is shown with its own time. The browser reads times as well as printing them.
- **Considered:** Drawing the line from `readings` too would send every sample of a month to the worker. It stays on aggregates that run at the replicas, with `trend` having the last word.
- **Test:** `test_readings.py`, and in `test_console_values.py` the tests of marked samples, held values, former names and typed times.
