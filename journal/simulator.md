# The simulator

## The problem

Weir's promises break, if they do, when several rare things meet: a disk is restored just as a
leader is cut off, while the diode drops a burst. Real processes try a few such meetings a minute,
and cannot repeat one. All logic was therefore written against `Environment`, and two seeded
simulations run it: the replicated log alone (about 16 ms a seed) and the whole system (about 110 ms).
`docs/internals/simulator.md` says what they do.

## Choices

- **The model knows only what clients know.** An exact order could have been tapped from the log,
  but the model would then trust the code that it judges. Instead each request leaves a trace, and
  reads must nest, agree with real time, and show a possible last write of each cell.
- **A few kinds of fault a world.** Each world draws about six of sixteen for each cluster. Even so,
  one request in eleven ended with an unknown outcome.
- **An operator is part of the world.** "Halts with an alarm" is easy to meet. Requiring that the
  runbook then leads back to a live chain found most of the bugs that follow a fork.
- **A process for each seed** in `weir_sim`, so that a failed assertion names its seed.
- **Planted bugs are text replacements in a scratch copy**, so the product has no switches. The
  script fails when the text is gone.
- **No tuning for speed.** The profile is flat; its top entry is the planner's loss model, at 7%.

## Planted bugs

Seeds that fail, of those run. The rows were measured as the simulations grew, not on one commit.

| Bug | Log alone | Whole system |
|---|---|---|
| Acknowledge before the sync | 634 of 1,000 | 123 of 400 |
| Only followers do so | 27 of 1,000 | 4 of 400 |
| No boot gate | 325 of 1,000 | 66 of 400 |
| The gate asks one peer | 165 of 1,000 | |
| A vote below the floor | 24 of 1,000 | |
| The gate trusts its own membership | 262 of 3,000 | |
| A voted-out node counts | 121 of 3,000 | |
| Commit an old term by counting | 8 of 3,000 | not found in 400 |
| Ship uncommitted entries | 646 of 1,000 | 119 of 400 |
| Take a forward twice | 461 of 1,000 | |
| Skip a gap | | 249 of 400 |
| Read from one replica | | 173 of 400 |
| No boot gate at the office | | 16 of 400 |
| Age by the wall clock | | 7 of 400 |

At the time, a few seeds in a thousand failed with no bug planted, from real bugs listed below; the
rows out of 3,000 had none. The whole system's 4 and 7 include such failures, and each also has
failures of the expected kind.

Planting taught more about the simulations than about the product:

- Uniform faults missed the gate that trusts its own membership in 2,000 seeds. Two aimed faults
  (stay away until voted out; restore a disk while the one other witness is cut off) find it in 9%.
- Committing an old term needs four leaders in a row and one lost message. Even with appends of one
  entry and each new leader cut off in turn it is rare, so it also has a scripted test.
- The first "skip a gap" changed the store's verdict and nothing failed: the verdict is only a
  report, and the gap is enforced where spans are applied.

## Bugs found

`journal/replicated-log.md` has those that the log's own simulation found. No seed has lost a saved
write from a plant as a whole. The wrong answers all lay between two modules.

| Effect | Cause | Fix |
|---|---|---|
| **One plant node lacked a saved write**, silently | Its log rotted while its disk was full. Told to fetch a snapshot at 80 when it had applied 81, the plant went back to 80 and the log resumed at 82. | Entries resume exactly where the application says. The log's test application now forgets as a plant does, which at once showed a second fault: entries could resume after a catch-up that had failed. |
| **The office called a chain complete**, and its lag 1.7 s, with a write saved 11 s earlier missing | A leader that could commit nothing sent fresh heartbeats while saved writes sat in its open tick. | A manifest vouches only for the last tick that closed; such a leader steps down. |
| The same, for a second or so | A paused leader woke and vouched for its old head. | An idle plant vouches only under a lease. |
| **A read went back on an earlier one**; and a new lineage **skipped rows**, silently | After a plant was restored, a lagging or emptied replica took the rival history from the diode, passed its gate by position alone, and was then counted or copied. | A replica that its peers contradict does not answer, and starts over. |
| A replica stayed gated for ever | Held spans of a rival history made it refuse its peers' spans. | A peer's applied spans outrank held ones. |
| A plant took no writes, for ever | Two nodes had fetched spans up to a seal whose registers no node had any more. | The log may resume before the seal. |
| A plant node applied nothing, for ever | After a log repair it held live spans, and its catch-up waited for their seal to close. | It fetches files that cover them. |
| The office's directory had no leader, for ever | A node that regained a voter's seat reused its old log, deaf and without passing the gate. | A new log for each tenure. |

Wrong guesses of the model's own: a plant with a full disk may drop history older than its budget,
which first looked like lost writes; and an operator who dismisses a fork too soon retires the one
plant that is left.

## The long runs

The log alone passed seeds 1,000,000 to 1,099,999 at 4b42c54, with 698,000 lost disks. That was
before its test application learned to forget; 3,000 seeds were run after that.

The whole system ran seeds 0 to 99,999, about three processor-hours. Bugs were fixed as they came, so
the run spans three commits.

| Seeds | Commit | Wrong answers | Stuck |
|---|---|---|---|
| 0 to 38,499 | 44c9a7a | 3 | 14 |
| 38,500 to 50,999 | 4c371fd | 0 | 4 |
| 51,000 to 99,999 | 5ada12b, with the fix of c5605a3 | 0 | 5 |

The last stretch saved 4.5 million requests and judged 3.2 million office reads, through 49,000
recoveries from a lost disk and 8,700 restored, rebuilt or cloned plants.

**The last five** have one ending: after a fork was dismissed, the chain halted on a gap that nobody could
fill. The first guess was that the office mistook which history was still being sent. It had not. Spans of the
dead history were still held beyond the living one's end, and made a gap of their own. ff89bdd drops held spans
at a dismissal; with that line added to the commit above, the two seeds that were kept (51492, 54487) pass.

**At a0681d7**, 2 of 30,000 seeds fail, and none as those five did. 18247 has a fork and rot in the one longest
copy. In 29161 an office node came back on a restored disk with its clock 9 s behind, and the first file that it
heard was a replay 9.7 s old, so it showed a lag of 0.7 s. One file cannot tell that from a fresh one. Waiting for
a second of files at a living pace would, at the price of a null lag after each restart.

Both are fixed: see [lag](lag.md#one-file-proves-nothing) and
[replicas](office-replicas.md#a-damaged-file-that-only-one-replica-has).

## Where the model had stopped looking

The model judged no read after a lineage break, and none at a plant once it had evicted. It only asked
that the newest requests turn up in the end. The worst bugs left were all in that shade.

Now a lineage is judged on top of the one before: the read as of the break is the base, and only
requests that it lacks may change a cell. A lost range is the same with one stretch allowed to be
missing. Lag and completeness are judged there too. Two faults were added: full plant disks during a
long outage, and one node with a retention of 1 s.

| Found | Cause |
|---|---|
| One node's retention hid rows from its reads, and erased its copy | [replicas](office-replicas.md#retention-by-majority) |
| A restored plant's open tick, and its dropped entries, undid later writes | [replicas](office-replicas.md#what-a-restored-plant-repeats) |
| A dismissal set the chain's own epoch aside | the same |
| `new-lineage` followed a plant that had been switched off, while the chain's own was sending | below |
| No ruling was ever accepted, and no alarm said why | A move had stopped one of the two replicas that agreed, so the stray was never outvoted. A dispute now calls the move off |
| An emptied replica called the old history complete, by the rival's heartbeats | below |

The last two have one cause. Across a gap, or to an empty store, a rival's files pass for the chain's
own, and the replica went on believing them after its store had shown otherwise. The first fix, a
second note of when the chain's own plant was heard, cured only one. Now a replica forgets what it has
heard as soon as its store contradicts it.

One seed had a rotten file on the only plant node that had not evicted it. Reads of that range fail
there, with an alarm, and nothing could repair it: all three copies are gone. The fault that fills
plant disks now spares a plant with rot. Dropping the file was rejected, since expiry goes oldest
first and would take sound history with it.

Writing down when a range may be given up showed one more. A leader whose disk alone was full told the
office that the range was lost, while both followers had it, and `new-lineage` would have discarded it
without `--force`. Such a leader now hands over. Yielding to any peer with a lower floor was rejected:
when all three disks are full, as with a retention longer than the disk, the floors leapfrog and the
leadership would move every minute. So it yields only to a peer that has evicted nothing.

With the stricter model, and a build in which every world's first chain meets a rare fate:

| Seeds | Commit | Fates | Failed |
|---|---|---|---|
| 100,000 to 102,999 | da194d6 | usual | 1: a deletion repeated after a restore |
| 200,000 to 208,999 | 2c33051 | usual | 2: a ruling for a plant that was off; a stale floor in the model |
| 300,000 to 306,999 | 023ea1f | all rare | 3: two from a rival's files believed, one stopped move |
| 310,000 to 324,999 | dd44ab2 | all rare | 0 |
| 400,000 to 409,999 | 0a66f13 | usual | 0 |
| 500,000 to 517,999 | 735eee6 | usual | 1: [lag](lag.md#one-file-proves-nothing) behind a growing queue |
| 600,000 to 608,999 | 24f1bfe | usual | 0 |
| 800,000 to 867,999 | 2fd525c | usual | 0 |
| 900,000 to 921,499 | 53ffa90 | usual | 1: [a read confirmed by a gated replica](replica-review.md#a-floor-is-only-a-position) |

Each seed that showed a fault of the product passed once the fix was added to a build where it failed.

## Catch-ups

The overlay and the office's queue replaced the whole way from the diode to the store. The simulator passed at once, and that meant little.
On its 1 Gbit/s link every span was one shard. And a carousel hides a lost packet by bringing it again: with 60 s to heal and a turn of
4 s, an office could drop most of what it was sent.

| Check | A solver that drops every unsolved packet |
|---|---|
| Narrow links, and the link returns for just one catch-up time | not found in 500 seeds |
| The link returns for less, and the office must match a receiver that loses nothing | found by the 85th seed |

The first failed because the simulated budget allows 10% loss, so half of all shards are parity and half a turn is enough. The second
needs no margin, since it is judged by the packets that did cross. Both are kept: only the first judges the sender's schedule.

Reading the new code found the first two bugs below and the last, an old test the fourth, and new seeds the rest. Each now has a test of its own.

| Effect | Cause | Fix |
|---|---|---|
| A halted chain filled its disk, past `office.held_max` | A span that the store had no room for stayed among the kept files for ever, and was read again every 2 s | It goes with the plant's window, and only the nearest is offered |
| No chain on three nodes was compacted, for ever | A halted chain counted as catching up, and a peer with a full disk as copying | Any delay lapses after three catch-up times |
| **No read succeeded, and no alarm gave a resend code** | Two replicas waited for a third that was ahead, but whose file at their gap had rotted | Such a peer is not waited for |
| A chain never halted, and its queue grew | Packets that a damaged lineage could not judge were refused, and retried for ever | They are dropped |
| **A plant node never caught up** | It lacked a seal that both peers had evicted. It waited for the log to agree on that file, and the log waited for the file | It seals alone what a peer has dropped |
| **Reads went back** after the office restarted | After a lineage break, names come only from files. Retention had thinned the last file that named a series, so applied live spans of it were merely held | A merger keeps its parts' names |
| One second of lost messages held a replica's packets back for up to 2 minutes | Each timeout doubled the wait for the deliveries that were lost with it | Only one sent since the last doubling counts |
| **Reads went back** after a failed sync and a later power cut | The receiver's file is linked into the store, and was offered again. The second sync succeeded, and wrote nothing | After a failure or a restart, the store gets a copy |
| One replica that hung kept a second from its packets, for ever | The third copy gave way to it, since its reports were sound | Nobody gives way to a replica whose deliveries fail |

Wrong guesses:

- The first bound on delayed compaction was in the receiver. The store had two more reasons of its own to wait, so it moved there.
- A seed that needed six resends was put down to the office's small bounds. That world had none. A repeated resend slows the link to as
  little as a 64th, and on 1.3 Mbit/s that leaves almost nothing.
- Several failures were the model's. A chain with no rows takes a shorter retention unconfirmed, as it should. A sender that has met
  a slow diode keeps to that rate for two minutes, and says so.

### The runs for 0.2.0

Seeds 3,000,000 to 3,019,999 ran at 4592474. They saved 2.5 million requests and judged 1.5 million office reads. In them were 5,199
storms during a catch-up, 4,406 short hearings of the link, and 2,507 starts with unsolved packets on the disk.

One failed. In 3010445 a plant was down for about 11 s while its link was dead, and its next leader's clock had been set back by 9.8 s.
The halted chain showed a lag of 14 s where 25 s was right. That is the second of the cases that `docs/reference/lag.md` says no lag can show.
The model was left as strict as it is.

All 31 planted bugs are found: 29 within 250 seeds, a commit of an old term by the log's 985th, and a forwarder that never retries by
seed 3058. One was planted and withdrawn. A solver that goes on trusting a rotten kept file failed none of 2,100 seeds, probably because parity
and later turns make up for it, so only its unit test guards that.

libFuzzer ran for 3,617 processor-seconds, two thirds of them at 8162633.

| Target | Seconds |
|---|---|
| peer messages | 841 |
| diode files of both versions | 787 |
| spool, partial, kept and queue files | 784 |
| retention, extent, directory, access and replica records | 437 |
| the sender's notes | 324 |
| plant log entries | 246 |
| line protocol, spans | 198 |

Its one finding was an undefined conversion of a count near 2^64 in a sender's note. Notes come from the plant's own log, and no sender
writes such a count, so the target now leaves large counts out.

## Laggards, full replicas and slow uploads

The office learned to withhold packets from a laggard, to set parcels aside and to hold peers back, and plant nodes stopped decoding each
other's spans. No upload took any time, no bulk message overtook another and no offer was ever wrong, so the simulator had to learn those.
A wiretap on the simulated network marks such paths, which spares the product counters that only tests would read. Three checks are new:
no shard ever changes, no span is called wrong without cause, and no lease outlasts a later election.

| Effect | Cause | Fix |
|---|---|---|
| **Packets that had crossed stayed in a queue for good** | With the diode silent, its node's own replica counted as the third copy, and gave way to peers that waited for its solved shards | An own replica never gives way |
| **An old leader held its lease beside a new one**, so it could overstate `complete_through` by up to 250 ms | A follower that heard of a later term forgot its leader, and voted at once | It votes for nobody until the lease is over, except at a hand-over |
| No replica could solve a span whose packets had all been taken | All were full, and regained room while parcels were on their way. Each took other ones | Once one takes a parcel, the full ones are asked again |
| Solved spans were evicted from a disk with room | A shortage was remembered for a second after it had ended | A parcel that fits ends it |
| The plant's own invariant failed | A file behind a gap applied during the replay, ahead of the log. Its rows are committed, so the invariant was wrong | It allows just that case |

Each of the first four has a test that fails without its fix. The first turned up by luck: a planted bug in the lease was "found" by a
failure that had nothing to do with leases. Read how a planted bug fails, not only whether. That bug had in truth gone unnoticed, and the
check that was added for it found the second row.

One new fault asked for more than the office does. If its nodes are cut off from each other in mid-turn while files land on several, each
replica is left with other packets, and the catch-up takes a further turn (seed 4011340, before the fault was changed). That is not mended.
The simulator now splits the office before the turn begins, so that every upload is deferred. A follower also forgot its loyalty
in a restart, which no seed showed. It is now loyal as soon as a peer's answer to its probe says that it leads. Starting loyal in every case (48b253a) also changed each site's first election, and a unit test failed.

### The runs at a7ea733

Seeds 5,200,000 to 5,219,999 saved 2.5 million requests and judged 1.5 million office reads. In them were 40,000 withheld parcels, 229,000
solved shards sent, 1,035 processes that set a parcel aside, 914 starts with deferred uploads, and 13,700 wrong offers.

**One failed, and is not fixed.** In 5208551 a write took about 9.7 s to show in the calm; the check looks every 0.4 s, and gave up at 10.
The diode lost seven files in a row, where the budget allows two, so the rows had to wait for their seal's first flight. That began 9 s after
the seal. The sender had just met a stalled diode, and stated a catch-up of up to 14 s. Probably the seal waited behind earlier ones at
that low rate, but this is not proved. The check was left as it is.

All 47 planted bugs are found, 45 of them within 1,000 seeds. The rarest, a receipt that is taken to cover earlier parcels, needs 2,133.

libFuzzer ran for 3,823 processor-seconds. The first three rows ended at a7ea733; the other parsers have not changed since their runs.

| Target | Seconds |
|---|---|
| peer messages | 828 |
| diode files | 636 |
| spool and queue files | 542 |
| spans, their encoder and the Huffman code | 757 |
| line protocol, and its fast lane against `std::from_chars` | 655 |
| the store's ledger, and other records | 170 |
| the packet hash, against its plain definition | 85 |
| PostgreSQL, pages, notes and log entries | 144 |

Its one finding: Clang ignored the low alignment of the XOR's vector type, and loaded misaligned vectors. GCC's code was right, and is the
same after the fix. HTTP, the scan protocol's requests and the loader have no target.
