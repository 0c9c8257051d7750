# One slow clock at a plant changed `latest`

**Found by** independent tests of the plant and of the whole system.

**Symptom.** While the leader's clock was ten minutes slow, `latest` showed a breaker's earlier state. If it was two days slow for a moment,
a sample that was saved then never became the newest.

**Cause.** The leader's own clock stamped the log and the manifests. `latest` left out what was stamped over 5 minutes after
`complete_through`, which followed that clock back, and over 26 hours after its write.

**Fix.** A plant goes by the median of its three clocks (`plant/time/site_clock.h`), also for lines without a time. And `latest` cuts at the
present by the plant's clock or the office's, whichever is later, so that a whole plant that is slow hides nothing at the office either. That was at first the asked node's
clock, and an independent test of the fix showed a fast one making a forecast the newest. The earlier of the clocks of the read's two replicas then let one slow clock hide a slow plant's samples
on every node. It is now the median of the three replicas' clocks, by the plant's own code (`node/peer_clocks.h`), and that also bounds `complete_through`.

Judging old writes by the plant's present clock less their age was considered, and would have mended stored history too. But a clock that is set
right looks like one that is set forward, and log time omits outages, so samples from devices with wrong clocks would have become the newest.

That left a sample hidden for good if most of a plant's clocks were over 26 hours slow when it was saved. Two witnesses settle it (`store/read/write_times.h`): the write counts as
later only if an earlier span says so, which no outage does, and the present agrees, which a clock that was once fast does not.

**Beyond any fix.** A plant whose clocks were that slow from its very first write has no earlier witness. Take two runs, in each of which a series has a sample stamped a day before its write, and one stamped two days after it.
In one, the plant's clocks are two days slow and are then set right, so the second sample is the newest. In the other they are right, the device's clock has leapt, and the plant's machines are then suspended for two days, so the first is.
Log time omits a suspend, so the two plants store the same bytes and show the same clocks. Waiting tells nothing more. It matters only to a series that also has older, sound samples, and ends with its next sample.

## With only two clocks

**Found by** an independent check of a record. With one node down and the others restarted since, a fast clock put the plant's own `complete_through` ten minutes ahead on both.

**Cause.** Of two clocks the later counts, since the office can check it. A plant's own queries have no such check.

**Fix.** They go by the earlier of two, and stand still if that steps back. `latest` still cuts by the later. Test: `ThreeClocks.OfOnlyTwoNeitherVouchesForTheFutureNorTurnsTheTimeBack`.

## A slow one of two

**Found by** an independent check of a record, which restarted a node with a slow clock while it could hear only one peer. Its `complete_through` was ten minutes earlier than that peer's, so `values_at` gave NULL where the peer had given a value.

**Cause.** Of two clocks, neither shows which is wrong, and what a node had vouched for was only in its own memory.

**Fix.** Before a query is answered, its time is in the log, in the register `passed`, unless that is within a second of it. Each node lets the latest such time run on by its monotonic clock, and gives no earlier one, unless both clocks
are earlier. If its two clocks differ and it learns of a later time during a read, it reads again. A node that has heard no clock but its own vouches for nothing, or a fast one would put the future in the log.
So the time goes back by no more than clocks may differ and still count as the same, even if both nodes restart.

**Rejected.** The later of two clocks vouches for the future, and so do the log's own stamps, which go by it. Refusing would stop all queries of a plant with one node down and one wrong clock. Passing the time between nodes outside the log fails when both restart.

**Cost.** Eight small messages a second from each node. At a plant that is being queried, about one query a second adds a second entry to the log. After both nodes restart, `complete_through` goes on from the last query's, so it is behind until the clocks agree or the third node is back.

**Tests.** `site_clock_test.cc`, `CompleteThrough.*` and `tests/test_wrong_clocks.py`.
