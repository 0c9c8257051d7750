# One exchange with each node

A statement without `source =` contacted each chain by itself, and each replica then asked a peer in a message of its own. The aims were 4,000 short
queries a second on five cores with 14 chains, and 20 ms for one with 1,000. One exchange for each statement tripled the first figure, and [surveys](#surveys) doubled it again.

`bench/users.py queries --seconds 6` with 48 users, three alternating runs on a quiet machine. The plants, relays and clients share the five cores.
The later build also has witnesses, which add a message to some reads.

| | 6f527ccf | 427ba8fc |
|---|---|---|
| Queries a second | 802, 651, 499 | 1,564, 1,878, 2,062 |
| CPU-ms each, over all nodes | 6.1, 7.6, 9.8 | 3.1, 2.6, 2.3 |

With 250 chains under load, `bench/national.py` had a median of 14 ms for a series that no chain has, and 47 ms for one that each has.
With 1,000 on a busy machine those were 32 and 55 ms. Each is one run.

## The design

| Part | Why it leaves reads as strict as they were |
|---|---|
| One request pins all of a node's chains, and brings their short scans back | Each chain is still read by its own quorum |
| The calls that a node makes to one peer meanwhile leave as one message | Each keeps its nonce |
| Statements that wait for a chain share its next read | That read begins after all of them came |

They landed together, and were not timed apart. A statement also listed all its sources again for each chunk of rows, which is a million steps with 1,000.

I had kept the rule that a pin is hurried after 2 ms. On full cores nearly every pin takes that long, and hurrying asks a second peer and ends the sharing.
Now the wait grows with the usual length of a read. The machine was too busy to time that change.

## Surveys

Each statement still asked six nodes, and its worker built a pin, a table of names and a scan for each chain that had nothing for it.
Now the statements that wait on one node go to the others in one request, with the names that they look for. A chain without a match brings only its position.

`bench/users.py queries --seconds 5` with 14 chains, on five cores of a quiet machine. The build had 49bbea36 and the cheaper small files. Each figure is one run.

| Queries a second | 48 users | 504 users |
|---|---|---|
| Before, from the table above and [crowds](crowds.md) | 1,564 to 2,062 | 1,624 to 2,057 |
| With surveys | 3,341 | 3,659 |
| The same, with the office alone on the cores (`--alone`) | 3,610 | 4,194 |

A profile with 48 users, on a busy machine, has no peak left. The nodes' connection threads take 54%, of which the kernel has two fifths, and the workers 22%.
Only the statements in a node's 16 workers can share a survey, and with 48 users a node has eight.

One small query of one chain costs 18% more processor time than in release 0.3.0: 1.33 ms against 1.13, in turns on a busy machine (`bench/small_query.py --against`).
Its median wait was the same there, and 18% longer under a profiler. 7b891655, before surveys, had 1.29 ms.
A later pair gave 2.10 ms against 1.80, partly under a profiler. Its profiles, which include the idle office's work, differ by 2,940 samples of 17,810.
Tagged records account for 23% of that, waking threads for 22%, and a `poll` before each read for 14%. The rest has no peak.
The first is the price of records that can gain fields, and the last of connections that give up their threads. Each is at most 4% of the whole, so **the slowdown stays**.

## Not built

| Option | Verdict |
|---|---|
| One quorum read for all of a node's chains | It would be a second protocol, with its own gates and forks |
| Long scans in the shared answer | One slow reader would hold up the other sources |
| Hashes of all keys on each node, so that queued statements share a survey too | It would serve keys but not tags, and needs 40 MB a node that must be kept current |
| Workers that know which chains have a name | Ten million names for each worker, and each chain's position is still needed |
| Reading at the fewest nodes that have all chains: two or three of six | The likeliest next gain, since sockets and wake-ups lead the profile. But a second replica would then pay for bundling |
