# One transfer for everything that moves spans

## The problem

At full size, 99% of a backlog was solved after 88, 100 and 132 s (half of the chains, 90%, the last), but had left its gateway only after 116, 165 and 195 s.
Machines were idle two thirds of the time. Eight protocols moved spans, and seven controllers paced them. Reading them showed four causes.

| Cause | Its size |
|---|---|
| One path: a backlog went to one node, and on to one more that the door had chosen | A pair of those machines carries 140 to 185 MB/s, and the chain waited for the slowest of three machines |
| The WAN's window was the sum of what had been sent and answered in the last 126 ms. That time included two loops, three lanes and both disks | The table below |
| The courier kept 128 MB under way, which is seven spans, each until two replicas had synced it | 140 MB/s if a put takes a second. We did not measure how long one took |
| Each piece was a message through two loops, and each span was read back to be hashed | [Floors and headroom](catch-up-costs.md#floors-and-headroom) |

We ran the old window's rule alone, in a script, beside a holder with a port of 280 MB/s. Its host stopped it for 28% of the time, in spells of up to 200 ms, which leaves 202 MB/s.

| Mean wait of a piece for threads and disks | None | 10 ms | 30 ms |
|---|---|---|---|
| No stalls, MB/s | 272 | 252 | 182 |
| With the stalls | 177 | 141 | 79 |

So stalls alone cost little. Stalls and a few slow hand-overs together cost most of the port, which fits the 57 MB/s of the slowest gateway. It is not a trace of that run.

## The design

[The transfer](../docs/internals/transfer.md) describes it. These were the choices.

| Question | Chosen | Rejected |
|---|---|---|
| Who drives | The receiver asks. It knows what it lacks, so no door need tell it ten times a second what is coming, and any holder will do | Pushing, which needs one sender for each span and receiver |
| How a gateway serves | It opens connections, and answers the same requests over them | Long polls over plain HTTP. They pass any proxy, but every piece would pass a loop and two more buffers |
| Which two replicas go first | All three fetch. One that lacks more than both peers yields to other chains, and so falls further behind only where the network is short | A pair that the door chooses. Or yielding span by span, once two have it: then all three have holes, and two are whole only when three are |
| What closes the window | An unbroken run of slow pieces, timed without disks, loops or waits for a processor | A mean, as before. TCP's own round trip, which a proxy hides |
| What a gateway may fetch | Spans up to a signed head of that chain which it shows | A list of sources in its token: existing tokens have none, so the default would stay open |

## The model

`transfer_model` runs the real fetchers and spreaders on capped ports in virtual time: 14 chains of 9.56 GB, round trips of 3 ms, 80 MB/s a connection, and hosts that withhold up to 11%.
With 21 nodes a port has 280 MB/s each way, and a pair 170. With six it has 1,150. *Slow* withholds 34% and 24% from two nodes, and 28% from a site. *Lost* loses a node after 60 s.
Each backlog is 85% solved after 79 s, and whole after 82 s, which is the limit. Every row has the new pace, so the first is better than 0.4.1 was. One seed each, in seconds until the last chain is current, and until the last third copy:

| Design | 21 nodes | Slow | Lost | Six nodes, slow |
|---|---|---|---|---|
| One door, a fixed second, 7 spans under way | 93, 136 | 136, 188 | 148, 148 | 104, 248 |
| The same with 32 spans | 93, 136 | 136, 188 | 147, 147 | 104, 249 |
| Two doors, a fixed pair | 92, 136 | 100, 154 | 127, 136 | 91, 236 |
| Two doors, all three fetch alike | 92, 92 | 96, 110 | 93, 94 | 91, 96 |
| One door, the laggard yields | 93, 93 | 99, 113 | 94, 94 | 90, 185 |
| **Two doors, the laggard yields** | **92, 93** | **92, 112** | **92, 93** | **89, 184** |
| Three doors, the laggard yields | 92, 92 | 92, 112 | 92, 94 | 89, 172 |
| The gateway's cache is the second copy | 89, 93 | 91, 114 | 89, 93 | 87, 187 |

- Letting all three fetch gains the most. A second door and the laggard's yielding each gain a few seconds beside slow machines. The courier's bound gains nothing here, where storing a span takes 150 ms.
- **With six nodes, yielding costs the third copies 88 s to gain 2.** Letting them use a port that keeps up took them only from 200 s to 184. The cause was [their two connections to each holder](the-end-of-a-catch-up.md).
- What remains above the limit fits the rush. A node with two replicas must take 2.9 GB after the last packet, which is 10 s at its port.
- **The gateway's cache as the second copy** gains 1 to 3 s, and bounds what an idle node as the second copy could gain. A chain would then be readable at one replica only, and would go back if that died. We did not build either.

## What went wrong on the way

| Guess | What happened |
|---|---|
| Eight connections keep a long path full | Pieces that began together ended together, and the path stood idle for a round trip: 53 to 83% of a WAN. Requests are now spaced |
| Pieces may be rounded down to the hash's 32 KiB | Eight pieces were then up to half of the window, and it never grew: 3.2 of 12 MB/s. They are rounded up |
| A silent holder's trial piece can be any piece | It took the span's first missing bytes, again and again. A trial now reserves nothing |
| Four slow pieces in a second show a queue | Not where delays scatter between 0 and 600 ms. And the first cure took a filling queue's rising times for scatter. Only falls count now |
| A span is safe once it has crossed | It can still wait at a slow door. It is now offered again to an idle node that has been three times as quick |
| Live spans go ahead, so they can all be put | On a thin WAN 5 MB of them waited in a queue that could not be taken back, and crossed again as sealed spans |

## Costs

`transfer_bench` took 2.4 CPU-s a GB for one hop under TLS, at both ends together, and 1.1 without TLS. Of that, 0.04 were on the loops. The machine's load was 70, and a first run took 4.5.

A backlog of 0.67 GB through a gateway into three nodes cost the office 15.6 CPU-s a GB, for an aim of 11, and all rows were equal. That was at a load of 200, with the live data of 32 s, and before spans were hashed as they came.
Each replica that was no door fetched each byte once, and pulled none. The old and new ways have not been timed in turn.

## The switch

Commits 597d3f3b to a8ffa58d moved backlogs, third copies and both window fetches to the transfer. They also ended a leak: any gateway's token could fetch any chain's recent spans.
Commit b4b131e4 took them out again, because three tests failed, and 530e2a98 brought them back. The transfer was the cause of none of the three. It only changed their timing.

| Test | Cause |
|---|---|
| `AResendAtFullRateWorksTheFirstTimeToo` | [A gateway kept delivered spans in place of a resend](bugs/link/a-gateway-kept-delivered-spans-in-place-of-a-resend.md). We had guessed that the cache was full of spans that the office lacked |
| `AnEarlierOneIsKeptThoughALaterOneIsShown` | [`admit` left out a run](bugs/forks/admit-left-out-a-run.md) |
| `StormInAPendingRuling`, seed 17 | It passed again before we traced it, on a base that has commit 9e1669b7, which lets a pending ruling wait for a proof |

The simulator still finds the planted bug `trust-a-gateways-sealed-proof`, in 3 of 60 seeds of its story. [The end of a catch-up](the-end-of-a-catch-up.md) has the work on its last seconds.

## Repairs, moves, compacted files and pools

The exchange between replicas had its own chunks, repeats and window, and the pool had others. Both now only list what is to be copied.

| Question | Chosen | Rejected |
|---|---|---|
| A file's name | Its fingerprint, so that both peers send a part of it. A stub or a ledger comes only from the peer that listed it | The serial of the listing peer's file, which no other peer has |
| A plant beside a node of 0.4.1 | Each answer says whether its sender has the transfer. If not, a carrier in `compat` speaks the old chunks | The old request with a length added. An old node sends 1 MiB for each piece of 8 KiB, and at 100 Mbit/s the window would never open |
| A third copy | It is spare for as long as it used to pause | |

`bench/fleet_alone.py --office 6 --substations 8 --scale 100 --port-mb 800 --lose-node` lost a node with four replicas. Four other nodes each took one, at 79 to 88% of their ports, counted until the new replicas were open.
The fifth had none to take. That is one run on capped ports, so it does not show what disks or processors allow.

Connections to a peer now stay open for 100 s in place of 10. A profile of the steady state had shown over 3% of the office in handshakes, once for each seal. The gain was not measured again.

**It costs a slow start.** The old chunks began with 32 MiB under way, and a window now begins at 16 KiB. At a round trip of 200 ms the first 24 MB take 4.5 s in place of under 1 s, in virtual time, where TCP has no slow start of its own.
A peer that dies in the middle of a file ends a pull after 10 s, and not 3. An office replica turns to its other peer after 1 s, as before.

## The office's processor time

A backlog of 1 GB through a gateway into three nodes cost 13.6 and 14.2 CPU-s a GB, at a load of about 100 and with 20 s of live data. The aim is 11.

| By thread | | By code | |
|---|---|---|---|
| fetching pieces: decrypting, hashing and writing | 38% | the kernel | 42% |
| lending them | 13% | OpenSSL | 25% |
| connections for messages and queries | 18% | Weir | 20% |
| the loops | 9% | the C library, mostly copies | 9% |
| reading each span back for its checksums | 3% | | |

We had meant to check a span's checksums as its pieces come. That could gain at most those 3%, so we did not. AES-128 was 3% quicker than AES-256 here, which is under 1% of the whole. The kernel has no TLS, so `sendfile` cannot be used.
At full size, fetching took 5.3 CPU-s a GB, for 1.7 here. Those machines' network runs on the same threads, and memory that they touch for the first time is dear.

## What is left

- **Large live spans** still go as messages, so `send_bulk`, `PacedWriter` and `LivePace` remain. They could be offered like sealed spans. The reader of paced messages must stay for plants of 0.4.1.
- **`ThirdCopy::gives_way`** can go. The fetcher bounds the wait by itself, so a third copy can simply be spare.
- **Plants** carry their pieces as messages. Sockets of their own would take those bytes off the loop.
- `hand_over` and old imports move packets and not spans, and go with the code that they serve.
