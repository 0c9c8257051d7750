# A catch-up filled a queue in the office's network, and queries failed

**Found by** the history checker on real machines whose traffic was capped (history-checker.md). Chains were unreadable on and off for 30 s.

**Cause.** Packets, copies between peers, reports and reads have connections of their own, but share the network's queue. Where that holds seconds, as a traffic shaper's may, reports and confirmations waited behind the catch-up,
and a living peer seemed down. With ports of 2 MB/s and a queue of 8 s, some queries got 503.

**What failed on the way.** The forwarder kept in flight only what a replica acknowledged within 400 ms. That was not enough, and was taken out again. Three parcels of 2 MB, the least that could be in flight, already queued for 3 s.
A replica that copied from a peer got 13 MB at once, which queued for 7 s.

**Fix.** The pacing is now below both, in the connections that carry bulk messages (`net/paced_stream.h`). A message goes in pieces, and the reader answers each. A connection keeps in flight what it has written and had answered
in the last 300 ms, and 64 kB more. If it has the rate r and a round trip takes d, then r d is in flight and r (300 ms - d) has been answered. So d settles at 150 ms, whatever the rate and however many connections share the queue.
A plant's nodes copy their files over the same connections.

**Cost.** A bulk message after a pause takes about eight more round trips. Where a round trip takes 300 ms for other reasons, a peer gets 1.3 MB/s, and less if it takes longer.
The least was at first 16 kB. An independent test showed that one other TCP copy into a shaped port then made a catch-up take 110 s. It now takes 32 s, and took 20 s with no pacing.
Catching up still beats live ingest there. Beside live data of 375 kB/s, which is a substation's, a backlog of 53 s of it was in after 27 s, or after 47 s where the other copy kept a queue of 400 ms.
With live data of 1.3 MB/s those ports of 40 Mbit/s kept up neither with pacing nor without.
The catch-up through ports of 2 MB/s took 100 s, and 107 s before.

**A busy processor** was suspected of the same (baseline.md), and does not do it. Six office nodes shared one core with 2, 12 and 60 busy loops during a catch-up, and every query was answered.
At 60 they took up to 10 s, the catch-up two minutes, and the status showed the lag of 70 s. Nothing can make up for a processor that has less time than the data needs.

The chains that never became current at 95% of each link (full-links.md) are no case of this. Those machines could not take the diodes' traffic even by bare TCP, so up to 43% of the files were lost before the office,
far beyond the budget.

**Test.** `test_a_catch_up_leaves_the_chain_readable_behind_a_long_queue`, and `test_a_catch_up_leaves_the_chain_readable_on_a_busy_processor`, which needed no fix.
