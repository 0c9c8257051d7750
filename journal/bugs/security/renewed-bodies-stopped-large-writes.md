# Renewed bodies stopped all large writes

**Found by:** An independent test of the fix for slow bodies.

**Symptom:** One token announced two bodies of 24 MiB every few seconds, and sent neither. Every other write of over 1 MiB got 503.

**Cause:** A body gave way only after 5 s, and room that came free went to whoever asked next.

**Fix:** A body waits for a second if another token holds more. That token is refused meanwhile, and then its youngest upload gives way. A first form waited 6 s, by which time the write had expired. An independent test found that the next refused that token's small writes too, which have their own room. One body of 32 MiB also kept out all of over 16, so there is a spare place for one more token. Cutting young bodies at once was rejected: they are mostly honest, and about to end.

**Cost:** A write may wait 1 s, and bodies may take 32 MiB more at a plant.

**Test:** `test_bodies_that_were_just_announced_stop_no_large_write`, and the last two of `body_room_test.cc`.
