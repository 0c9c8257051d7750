# A woken node stamped lines with an old time

- **Found by:** An independent check of a record. No release had it.
- **Showed as:** A plant's leader was suspended for 20 s. A line without a time that it took within a moment of waking was stamped 20 s in the past, so `latest` kept a breaker's earlier state. All three clocks were right.
- **Cause:** A node carries its readings of its peers' clocks forward by its monotonic clock, which stands still in a suspend. Both readings were then behind, and outvoted its own clock.
- **Fix:** A suspend and a step forward look the same on the node itself. So after either, it stamps nothing by its peers' clocks until one of them has been heard twice, a quarter of a second apart. The first message may have waited out the suspend.
- **Cost:** Writes to a node whose clock has just leapt forward wait for about half a second, and get 503 after 2 s if it hears no peer.
- **Test:** `ThreeClocks.ANodeThatWakesFromASuspend*`, `ThreeClocks.NorWithThatOfMessages*` and `ThreeClocks.OneWhoseClockLeaps*`.

## Its queries, and a wall clock that stood still too

- **Found by:** An independent test of that fix.
- **Showed as:** The woken node gave a `complete_through` 16 s earlier than a peer had. If its wall clock had stood still too, as in a paused virtual machine, it still stamped lines in the past.
- **Fix:** Queries wait after a leap as stamps do, and read again if the node's time jumps during the read. A node that is still behind [withholds the time](a-plants-answers-went-back-with-its-clocks.md).
- **Left:** The stamps, if the wall clock stood still. Until a message comes, nothing on the node shows that it slept. If one peer has died meanwhile, its old reading then sides with the sleeper until that one's clock is set.
  Letting such a reading lapse was rejected: by the clocks alone, this looks just like a live peer whose clock has leapt, and that one must be outvoted.
- **Test:** `CompleteThrough.IsNoEarlierAtANodeThatWakes` and the two after it. `CompleteThrough.KnownBug*` is expected to fail.
