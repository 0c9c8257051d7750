# A write that was held up undid a later one

**Found by:** Known since [writes began to expire](../../write-expiry.md), and shown by a storm with a proxy.

**Cause:** A write's 4 s are counted from when a node receives it, by that node's clock.

**Fix:** One part is fixed. A write that a node had taken before its machine was suspended was offered to the next leader with its life unspent. Its expiry is now carried over in log time, which runs on meanwhile. Log time skips the time with no leader, and an idle log's time since its last entry, so the write lives that much longer.

The rest cannot be fixed by a node. Take two runs. In one, a client sends `v=1`, a proxy holds it, the client saves `v=2`, and the proxy delivers. In the other, the client saves `v=2` and then sends `v=1`. The nodes get the same bytes at the same times, and the answers must differ.
The same holds for TCP's retransmission, for bytes that wait outside a suspended machine, and for a client that gives up early without a word. A sample's timestamp says nothing of when it was sent, and refusing a value that was seen before would lose real corrections. It takes a deadline or a sequence number from the client, which line protocol lacks.

**Cost:** None.

**Test:** `Fitness.AWriteInASuspendedMachineExpiresThoughItsClockStoodStill`. `test_a_write_that_a_proxy_held_back_undoes_no_correction` is expected to fail.
