# A catch-up fills a queue in the office's network, and queries fail

**Found by** the history checker on real machines whose traffic was capped (history-checker.md). Chains were unreadable on and off for 30 s.

**Cause.** Packets, copies between peers, reports and reads have connections of their own, but share the network's queue. Where that holds seconds, as a traffic shaper's may, reports and confirmations wait behind the catch-up,
and a living peer seems down. With ports of 2 MB/s and a queue of 8 s, some queries get 503.

**Tried.** The forwarder kept in flight only what a replica acknowledged within 400 ms. That was not enough, and was taken out again. Three parcels of 2 MB, the least that could be in flight, already queued for 3 s.
A replica that copied from a peer got 13 MB at once, which queued for 7 s. A fix needs smaller parcels and the same pacing for those copies.

**Still open.** No answer is wrong and nothing is lost: the queries fail with 503, and the catch-up ends. An office that is short of processor has not been examined again.

The chains that never became current at 95% of each link (full-links.md) are no case of this. Those machines could not take the diodes' traffic even by bare TCP, so up to 43% of the files were lost before the office,
far beyond the budget.

**Test.** `test_a_catch_up_leaves_the_chain_readable_behind_a_long_queue` is expected to fail.
