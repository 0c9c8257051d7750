# 140 chains through an outage

The job: 140 chains with full repeats, a blind outage of all at once, and an office node lost a third of the way in. Catch-up should keep its budget,
the office's cost a sample should be within 20% of that for 14 chains, and a current chain's lag p99 should be under 1 s.

## On one machine: missed

**No run of 140 chains finished on one machine, and 70 chains finished late.** The runs had 12 cores and one disk of a busy 32-core machine. They were still
worth making, since an office that is short of everything shows what gives way first.

    bench/fleet_local.py --chains 70 --office 30 --plant-nodes 1 --outage 1920 --spare 1 --victim office2 \
        --rate 3000 --set link.mbit=20 --mbit 20 --batch 250ms --set link.files_per_hour=14400 --after 60 --seconds 15

We had planned on a tenth of the data and links. But 14 chains at a tenth cost the office 2.1 cores in a catch-up, and 140 plants, relays and generators
cost 10.7 cores with no office at all. So 140 need about 32 cores, and we went down to a fiftieth. An office of 60 nodes would also have
passed the machine's 32,768 threads, since each connection has a thread at either end.

One run each. The finished runs had every row equal, dropped nothing and halted no chain.

| Chains into nodes | Size | Current after | Budget | Cores a node meanwhile | A current chain's lag p99 | Office afterward, ns a sample |
|---|---|---|---|---|---|---|
| 14 into 6, before the changes | a tenth | 14 to 16 s | 20 s | 0.42 | 0.16 s | 2,881 |
| 14 into 6 | a fiftieth | 28 to 30 s | 40 s | 0.26 | 0.34 s | 5,635 |
| the same at 9555246, in memory, on four cores that others also used | a fiftieth | 26 to 29 s | 40 s | 0.16 | 1.77 s | 4,382 |
| 70 into 30 | a fiftieth | 27 to 63 s | 40 s | 0.21 | 1.10 s | 15,939 |
| the same at 9555246, with more load on the disk | a fiftieth | 23 to 79 s | 40 s | 0.19 | 1.49 s | 12,363 |
| 140 into 30, six tries | a tenth to a fiftieth | stopped: out of threads or processor | | | | |

**The 70 chains seem to have waited for the disk.** The late chains that we looked at had lost hardly a file. Creating and syncing a small file took 167 ms, and a replica
syncs twice for each of some 200 spans. A run of 70 with its data in memory would have shown it, but was stopped before it printed anything.

**The last column does not show that cost is linear.** Its window began as the last chains finished, so it holds their compaction, and reports at the pace for clients.
At a fiftieth, what a node spends whatever its load also counts fifty times. The difference is about 0.07 cores a node, which would be 200 ns a sample at the full rate.

## On 201 machines: in time, but the lag is missed

`bench/fleet.py catch-up` at 90c00cb, once: 140 one-node plants at the full rate on VMs of 2 cores, 60 office VMs of 6 cores, 90 minutes of outage and a budget of 112 s.
A node with three diodes was destroyed after 29 s. A 141st chain had no outage, and served 14 dashboards and billing scans.

| | |
|---|---|
| Current after | 79 to 105 s; 132 chains within 88 s |
| Rows | all equal, 116 billion; nothing dropped or halted |
| The median node meanwhile | 1.9 cores and 1.4 GB |
| The 141st chain's lag | p50 0.17 s, **p99 2.0 s** |
| Time left within 20% throughout | 102 chains of 140 |

The 141st chain was still sending its own first 25 minutes for 3 s after the start. That accounts for its 9 failed reads and 3 failed scans, but its p99 is 1.02 s even without those seconds.
The two chains that took 105 s set the pace; one of them had lost its landing node. Two of that node's chains raised `chain_unreadable` while they had a single current replica.
The window for the steady cost fell into compaction and the row checks, so it gave no figure. The benchmark's clients left 1,477 connections on one node, each with a thread.

## What broke, in order

**1. Handshakes.** When all links came back, 40% of the processor went to the TLS library, mostly for handshakes. A relay had eight threads for each node, and woke them all for each file, so it soon
had eight connections. If the node was slow for 0.75 s, it opened eight to the next. The office held 2,900 uploads whose senders had given up, and its threads kept growing.
A handshake cost the server 3.8 ms here, since this system's TLS policy prefers P-384. Weir follows that policy, and we left it so.

| 140 chains into 30 nodes, when the run was stopped | Abandoned uploads | Connections between nodes |
|---|---|---|
| before | 2,618 and 2,892 | 3,745 and 3,326 |
| A relay uses its first idle connection, and adds one for each answer (f8b04ce) | 0 | 5,009, in a run that lasted longer |
| No further bulk link while the last one is connecting (1d271b5) | 0 | 4,330, later still, but at a fiftieth instead of a thirtieth |

The first change is a clear gain. The second was not measured by itself.

**2. Walks over held spans.** A replica that is behind holds every live span that comes meanwhile. Each tick walked them up to ten times, and the files on their way four times. So the further
an office fell behind, the more of its loop that took: 31% with 140 chains. Now a tick walks the held spans twice, and the other walk stops at its first find (9555246).
With 70 chains the first is 8% of a node's work, and the second no longer shows. The two runs differ too much to give the gain in seconds.

**3. The status, and the benchmark's use of it.** `/status?source=` built the view of every chain, and then dropped all but one. With 140 idle chains on 24 nodes, in three alternating
runs, it cost the node 1.13, 0.97 and 1.27 ms, and now 0.22, 0.37 and 0.28 (e24e109). Each chain's client also fetched the whole status every second, on a new connection. It now keeps its
connection, and watches one late chain.

**4. Queues, found by reading.** `Backlogs` searched all nodes about nine times for each chain with a queue, at every tick, and could compare all queues with each other for one parcel. Both are
now indexed, with the same verdicts (65fbef5). These runs queued too little to time that.

**5. The time left while installing.** With every shard in, the status said that the link was the limit, with 1 s left, though minutes of data waited for the disk. It now goes by how fast the gap closes.

## Wrong guesses

- We expected the limit of 1,024 connections to bite. That is the client port's; the peer port takes 8,192.
- We expected placement, `Balance` and reports to give way first. Placement never showed in a profile. Sending and reading reports were about a quarter of a node's work with 30 nodes at a fiftieth.

## Left open

- A replica installs each span with its own two syncs. A disk that syncs slowly would gain from sharing them.
- Reports still go from all to all, and a roll call that waits for 20 ms asks every node. Both grow with the square of the office.
- Each connection between nodes reads its certificate and key afresh, and keeps its two threads for good.
