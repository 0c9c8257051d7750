# A burst of live spans filled a slow port

Behind peer ports of 2 MB/s with long queues, a query now and then failed just after an outage, and only on a busy machine.

**Cause.** Only sealed spans were paced. On a busy machine, megabytes of live spans may still come after the outage. Counting the queue's bytes by channel showed three unpaced ways for them.

| Way | Longest queue | Fix |
|---|---|---|
| A door passes them on with their heads | 7 s | over 64 KiB, the message is paced |
| A peer puts 1 MB in a reply, and again for each repeat of the request, twice a second | 6 s | a reply ends at 128 KiB, and larger spans go as paced chunks |
| A peer copies them from the pool | 0.8 s | chunks of 128 KiB, not 1 MiB |

**Wrong guess.** That a read waited for spans which the door had queued, and which the replica therefore did not copy.

**Not chosen.** Pacing all of a door's messages would cost each small one a thread's wake-up and an answer.

**Test.** `test_a_catch_up_leaves_the_chain_readable_behind_a_long_queue`, which shows the queues when eight copies share two cores, and `ARunOfLiveSpansComesInRepliesThatPassASlowPortQuickly`.
