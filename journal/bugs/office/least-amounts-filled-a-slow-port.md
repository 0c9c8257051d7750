# The least amounts of paced connections filled a slow port

Behind peer ports of 2 MB/s with long queues, queries failed during a catch-up. A node's answers waited over the half second that a roll call allows.

**Wrong guesses.** Files that one node hands to another were not paced at all. Pacing them was right, but one run in three still failed. Pacing large messages of live spans, and
moving the solver to where the files land, did not help either, and were dropped.

**Cause.** Counting the queue's bytes by channel showed about 550 kB of a peer's chunks and 400 kB of the door's pieces. Each channel has six connections, and each connection could always keep 64 kB in flight.

**Fix.** That amount is 16 kB. Eight runs of eight then passed. **Cost.** Beside foreign traffic that keeps a queue of 300 ms, a channel gets 0.3 MB/s and not 1.3, by calculation.

**Left.** A replica fetches from a peer while the door feeds it, so some spans probably cross twice.

**Test.** `test_a_catch_up_leaves_the_chain_readable_behind_a_long_queue`.
