# A woken node stamped lines with an old time

- **Found by:** An independent check of a record. No release had it.
- **Showed as:** A plant's leader was suspended for 20 s. A line without a time that it took within a moment of waking was stamped 20 s in the past, so `latest` kept a breaker's earlier state. All three clocks were right.
- **Cause:** A node carries its readings of its peers' clocks forward by its monotonic clock, which stands still in a suspend. Both readings were then behind, and outvoted its own clock.
- **Fix:** A suspend and a step forward look the same on the node itself. So after either, it stamps nothing by its peers' clocks until one of them has been heard twice, a quarter of a second apart. The first message may have waited out the suspend.
- **Cost:** Writes to a node whose clock has just leapt forward wait for about half a second, and get 503 after 2 s if it hears no peer.
- **Test:** `ThreeClocks.ANodeThatWakesFromASuspend*`, `ThreeClocks.NorWithThatOfMessages*` and `ThreeClocks.OneWhoseClockLeaps*`.
