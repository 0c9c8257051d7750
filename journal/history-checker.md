# The history checker

The simulator leaves out HTTP, SQL, TLS, threads and the kernel, and its model was written with the
code in view. The checker was written from the promises and the manual alone.

## Knowing what a read includes

With unknown outcomes, checking registers for one order is a search. Instead each request leaves a
receipt, and a writer starts a new session after any answer but 204. A read is then one count for
each session, and reads must nest. Only the order between two neighbouring reads is left open, and
that is found greedily from the end (`order.py`), exactly. A unique value for each request and a few
hot cells, overlapping between requests, expose half-applied requests and values that change back.

Listing every receipt in every read was rejected: the record grows with the square of the run.

## Partitions

TCP proxies in front of the peer ports were the first idea. The office replicates its nodes'
addresses, so each node cannot be given its own, and a shared proxy cannot tell who is calling. A
network namespace for each node, and `ip rule ... blackhole` in the router between them, needs no
root, loses packets silently, and lets real machines and one machine share their configs. Its
drawback: over TCP a one-way cut soon stalls both ways. The simulator cuts messages one way.

## Wrong clocks

libfaketime 0.9.10 came first. Seed 205 then ended with a plant leader that took writes and sent no
file, which looked like a wedged sender. But all its timers had stopped: the loop's timerfd, on the
monotonic clock, was 1,283 s from firing. Asio arms an overdue timer as the absolute time 1 ns, and
libfaketime adds the wall clock's offset (2 hours here) to it, even with
`FAKETIME_DONT_FAKE_MONOTONIC`. No real clock step does that. `wrong_clock.c` shifts only readings of
the wall clock. It is cheap enough to load always, so now every step hits a running node.

## Does it find bugs?

Doctored histories show that each rule can fail. To test the faults too, three bugs of
`tests/planted_bugs.toml` were built into the real binary, for one 40-second run each.

| Bug | Found as |
|---|---|
| `read-from-one-replica` | `backward`, 16 times |
| `skip-a-gap` | `forked`, `unfinished` |
| `no-boot-gate` | nothing at first; then `skipped`, `forked` and `blocked` |

The miss was a wrong guess that random wipes and cuts would soon line up. The gate matters only when
one node is behind, one is wiped and the third is away, so that became a fault of its own, `amnesia`.

## Bugs found

- **A silent chain with no alarm**, in the first run. After all of a chain's replicas restarted, its
  state was `silent` at once, but the alarm waited 10 s. Replicas that kept crashing sooner would
  never have raised it. The state now always carries an alarm, at first `not_yet_heard`.

No run showed a lost write or a wrong answer. Two (seeds 104 and 205) did not converge, both through
libfaketime, as above.

## Real machines

Power loss, partitions, slow disks and a destroyed plant node found nothing new. The replacement was
a follower 2.4 s after it started. While the machine was gone, the record had pauses of 3 to 5 s
with no saved write, which looked like the plant stalling. All 78 slow requests had gone to the dead
address: the writers try it again after a second, and soon all wait out their 6 s timeout. So a
silent node thins the checker's own load.

## Not yet covered

Runs last minutes, so retention and the 8-hour window are out of reach, and only one run voted a node
out. Plants upload to the relay, and it uploads to the office: no outbox or landing folder is in the
way. No office machine was destroyed, though office disks are wiped on one machine.
