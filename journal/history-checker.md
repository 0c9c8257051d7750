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
- **`complete_through` fell back by a second**, in 1,376 of 2,388 office reads of a chain with no
  fault. A file's moment is taken just before its tick closes, so it is a little earlier than that
  tick's boundary, and the office took this for a clock that had stepped back. It erred on the safe
  side, but `energy` could bill a period and then refuse it. No rule saw it: it stood out in the
  evidence for a planted bug. After the fix, 0 of 3,857 reads fell back, with the office in a storm.
  It is still no rule, since replicas of an idle chain may have heard different heartbeats.

No run showed a lost write or a wrong answer. Two (seeds 104 and 205) did not converge, both through
libfaketime, as above.

## Real machines

Power loss, partitions, slow disks and a destroyed plant node found nothing new. The replacement was
a follower 2.4 s after it started. While the machine was gone, the record had pauses of 3 to 5 s
with no saved write, which looked like the plant stalling. All 78 slow requests had gone to the dead
address: the writers try it again after a second, and soon all wait out their 6 s timeout. So a
silent node thins the checker's own load.

Two more runs, at a0681d7 and 150,000 samples/s, used eight 2-core machines. Each had eight power
losses (one plant machine, one office machine, and three times all of each) and two slow-disk faults
(30 to 100 operations/s) that ended in one of them. In the first, both sites once lost power together.
In the second, power failed during a partition, and again 3 s after a restart. No node ended by itself.
The whole storm counts as a fault at both sites, so `late` and `blocked` say little here.

| Seed | Storm | Office nodes | Partitions | Link faults | Writes saved | Reads | Samples compared | Rules broken |
|---|---|---|---|---|---|---|---|---|
| 9101 | 180 s | 3 | 3 | 26 | 19,647 | 14,568 | 28,412,092 | none |
| 9102 | 120 s | 6, two a machine | 2 | 19 | 13,632 | 9,266 | 19,462,879 | none |

## An earlier release check

The promises were listed afresh from the manual. Those that a record can show, and that the checker
leaves out, got a throwaway client beside its own in all runs but the first two. It rewrote six cells
and deleted ranges of them, one request at a time. Each read, on both sides, had to equal a model at
some prefix of those requests, and never go back: `samples`, `latest`, `corrections`, `deletions`,
and an `audit` row for each delete. A read as of an earlier `mark()` had to repeat that answer, and
`complete_through` had to hold until a plant clock was stepped.

All runs were on one machine, at 150,000 samples/s for each substation, with 120 to 180 s of faults.

| Commit | Seed | Options | Faults | Reads | Deletes saved | Rules broken |
|---|---|---|---|---|---|---|
| c2a9a72 | 81001 | | 73 | 7,075 | | none |
| c2a9a72 | 81002 | | 57 | 5,738 | | none |
| c2a9a72 | 81003 | | 61 | 9,476 | 201 | none, but see below |
| c2a9a72 | 81004 | two substations; s01's nodes and the office spared | 57 | 22,221 | 299 | none |
| c60a11e | 81005 | `--longest 20` | 34 | 11,998 | 200 | none |
| c60a11e | 81006 | `--longest 3` | 208 | 10,977 | 163 | none |
| a0681d7 | 92001 | | 87 | 12,295 | 218 | none |
| a0681d7 | 92002 | `--longest 3` | 211 | 12,218 | 156 | none |
| a0681d7 | 92003 | `--longest 20` | 30 | 10,463 | 121 | none |
| a0681d7 | 92004 | two substations; s01, its link and the office spared | 44 | 27,959 | 403 | none |

The model first took a write after a delete for a new sample, and failed seed 81003. The system lists
it as a correction of the deleted value. The manual did not say, and this way a delete cannot hide a
change to a meter's reading. So the manual now says it, and the model followed, on the same record.

Two tests that had been changed were found weaker:

- The test of a revoked token waited out a 503 and threw away the answer that ended the wait, even a
  204. It now judges that answer.
- The simulator excuses an eviction once the run, not the dropped span, is older than the budget. That
  was left: with the plant's age check removed, it fails 55 of 500 seeds, and so does a model that
  takes the span's age by the wall clock. Log time will not do there, since a new leader does not count
  the time without one.

## The release check

After a round of speed work, the list of promises was made afresh and held against the checker. Most
of the new code was out of its reach.

| New | Why the checker would have missed a bug | Added |
|---|---|---|
| Plans reused across literals; a pin and a scan in one exchange | its one statement has a `UNION`, and never varies | books and lookups, which also make the throwaway client's deletes and marks permanent |
| Followers adopt the leader's spans | one office node was asked for the load; and a follower that rejects a span makes its own, so all answers stay right | the load is compared on all nine nodes; the rule `harm` |
| Reads on full disks | no disk filled | `--fill`, which shrinks a tmpfs to what it holds |
| Retention by majority | all nodes had the same | the fault `mistype` |

A lookup has no receipts, since they would make it another kind of statement. Its position stands in
for them: the other reads show what that position must hold and what it cannot, which mostly leaves
one or two prefixes of the book.

Lookups first roamed like the readers, and then hardly any was made during a pause or a cut: within
a moment all were waiting for the one silent node. Now each node has a client of its own.

Three bugs were built into the real binary, for one short run each.

| Bug | Found as |
|---|---|
| A reused plan keeps the last statement's conditions | `lookup`, 1,616 times |
| A scan begun on a guess is kept, though a later snapshot was pinned | `backward` 3 times, `incomplete` twice |
| Each node follows its own retention | `skipped`, `lookup`, `load`, `refused` |

Fourteen runs on the way, with 1,302 faults, 122,316 reads and 247,176 lookups, broke no rule. Nor did
these, of 2fd525c, at 150,000 samples/s for each substation. "Short seals" is `budget.outage=600s` and
`budget.catch_up=10s`; "expiry" is `office.retention=scrap* *=10s`. On the VMs, the faults counted
are the link's; release-0.1-figures.md lists the others.

| Where | Seed | Storm | Options | Faults | Reads | Lookups |
|---|---|---|---|---|---|---|
| One machine | 175101 | 200 s | `--fill --longest 5`, short seals, expiry | 138 | 9,192 | 18,235 |
| | 175102 | 200 s | | 95 | 11,996 | 21,726 |
| | 175103 | 200 s | `--fill --longest 20` | 38 | 12,588 | 20,621 |
| | 175104 | 150 s | two substations; s01, its link and the office spared; `--readers 3` | 54 | 9,633 | 31,108 |
| | 175105 | 150 s | `--longest 3`, short seals, `office.replace_after=3s` | 170 | 6,975 | 12,887 |
| | 175106 | 150 s | `--fill --longest 5`, the plant spared | 76 | 10,095 | 16,574 |
| Seven VMs | 174601 | 200 s | | 30 | 19,004 | 26,606 |
| | 175201 | 250 s | short seals, expiry | 36 | 19,181 | 29,621 |
| | 175801 | 130 s | the plant spared | 20 | 11,688 | 15,490 |

To cut the power of several machines at one moment, their nodes were stopped by a signal first. Three
times that was both sites at once, and one of those came 4 s after a restart. Each machine counted its
nodes' starts, and the counts match the faults, so none ended by itself.

One more fix landed, so the check was repeated on 53ffa90.

| Where | Seed | Storm | Options | Faults | Reads | Lookups |
|---|---|---|---|---|---|---|
| One machine | 180901 | 150 s | `--fill --longest 5`, short seals, expiry | 118 | 8,073 | 14,801 |
| | 180902 | 150 s | `--longest 6`, `office.replace_after=3s` | 102 | 6,839 | 13,229 |
| | 180903 | 150 s | `--fill --longest 20`, the plant spared | 18 | 13,580 | 21,500 |
| | 180904 | 150 s | as 175104 | 50 | 9,533 | 30,483 |
| Seven VMs | 181001 | 200 s | short seals, expiry | 28 | 15,273 | 24,154 |
| | 181601 | 85 s | | 15 | 8,241 | 11,443 |

Seed 181001 broke `incomplete` 1,415 times, and no other rule. Some reads claimed a time up to 104 ms
after their own end, which pointed at the clocks. The rule assumed that a plant's clock is within
0.1 s of the recorder's. Measured straight after the run, one plant machine was 118 to 120 ms ahead,
and the other two 45 and 58 ms. So the rule was wrong. It now measures each node's clock before and
after the run, takes the fastest, and allows 10 ms. That is ten times as strict on one machine, and on
those VMs it leaves 10 to 87 ms, by which node leads. With the measured offset the same record passes,
and so do the four above it. Seed 181601 was recorded with the new rule.

The simulator then found a wrong answer that no history had shown: with a cloned plant and a wiped
replica, a read that a gated replica confirmed went back on an earlier one. The checker clones no
plant. The fix, 59f3789, ran on one machine only, and broke no rule.

| Seed | Storm | Options | Faults | Reads | Lookups |
|---|---|---|---|---|---|
| 181901 | 120 s | `--fill --longest 5`, short seals | 92 | 6,275 | 12,028 |
| 181902 | 120 s | `--longest 4`, short seals, `office.replace_after=3s` | 113 | 5,816 | 11,115 |
| 182103 | 180 s | `--fill`, the plant spared | 56 | 13,430 | 21,754 |
| 182104 | 150 s | as 175104 | 46 | 10,464 | 32,428 |

## Operators and disasters

Until now nobody gave a command in a run, so P2 through a move was checked in the simulator alone, whose
moving worlds lose no office disk and enrol nothing. `--also` adds operators beside the storms.

| Question | Options | Choice |
|---|---|---|
| A command as one more fault, or a job of its own | as a fault it would never meet another | its own job, which takes the storm's turn only to start or stop a node. A move is over in a second, so six times in ten it sets off a fault itself |
| A new node's config | all nodes get the updated site; or only the new one | only the new one, as the manual says. The first two bugs below need that |
| An answer that lacks the source | no read at all; or the empty prefix | the empty prefix, since an invoice would take it so |
| A restored plant | a model of its own; or the same rules twice | the record up to the restore must pass alone, and then the whole of it without that plant's own reads. Requests that the old history dropped keep their receipts and lose their cells |

| Seed | Found | Fix |
|---|---|---|
| 190102, 190104 | `backward`: a new node, not yet added, answered 200 without a source that had been enrolled by command. So did a member that was cut off during the enrolment | 0c7c412 |
| 190105 | `blocked`, `unfinished`: after `weir replace`, survivors that restarted before their next checkpoint dialled the old address, and stayed gated for good | 5c207ef |
| 190104 | `weir replace` was refused for as long as the heir ran, which was the manual's order | 913208f |
| 190104 | `directory_waiting` named a seat, and so a healthy node, in place of the dead one that held it | 0c7c412 |

Wrong guesses, all the checker's own:

- A destroyed node would be replaced with no further help. But storms restart the survivors, which then
  wait for it. The operator now overrides, and so tests the runbook's claim that this is harmless. At first
  it read one node's alarms, and hung when that was the new node, which knows of none.
- Full disks would go with a budget of seconds (seed 190108). The plant then drops what is older than
  the budget, as the manual says, and its reads are no prefix. That pair of options is refused.
- A mended span file would vanish (seed 193501), and every span file is in use (a short run, seed 22). But
  after a storm, a mended or compacted file can stay for over two minutes, presumably under the snapshot of a
  read that was cut off. Rot now spares superseded files, and ends once its file is superseded.
- A key file could be renamed under a node that had just been started (seed 192601), which read as a crash.

## With operators, at full load

At 7064df9, seeds 203001 and 203002 passed on one machine, and 204001 on seven VMs, with destroyed and replaced machines.
Two runs did not pass.

| Seed | Where | Broke | Cause |
|---|---|---|---|
| 203003 | one machine | `lag hidden`, by 2.29 s | a new plant leader whose clock was 3 s slow cancelled an outage that the office had not yet heard the end of. Fixed in 72eb7d5: see [lag.md](lag.md#an-outage-that-a-slow-clock-cancelled) |
| 203401 | seven VMs | only `incomplete` | the machines' clocks were 215 ms apart, and the rule allows for 90. It is not counted as a pass |

These ran on one busy machine, at 150,000 samples/s for each substation, and broke no rule. "Tiny budget" is `budget.outage=20s` and
`budget.catch_up=5s`. "Slow clocks" is a throwaway storm: only blackouts, killed leaders and clocks 3 s off, on a link that is often dead.

| Commit | Seed | Storm | Options | Faults | Reads | Lookups |
|---|---|---|---|---|---|---|
| 72eb7d5 | 203003 | 150 s | `--also outage`, tiny budget | 68 | 12,904 | 18,725 |
| | 206001 | 150 s | `--longest 5 --fill --also moves enrol keys postgresql`, short seals, expiry | 281 | 19,999 | 24,217 |
| | 206002 | 150 s | `--longest 5 --also outage restore rot folders`, tiny budget | 111 | 14,220 | 21,320 |
| | 206003 | 150 s | `--longest 4 --also replace keys moves rot`, short seals, `office.replace_after=3s` | 187 | 9,619 | 14,849 |
| | 206004 | 120 s | as 175104, and `--also postgresql` | 36 | 23,699 | 40,653 |
| | 206005 | 150 s | slow clocks, `--longest 5`, the office spared, short seals | 81 | 19,449 | 22,671 |
| | 206006 | 150 s | `--longest 20 --fill --also moves`, the plant spared | 34 | 10,528 | 16,436 |
| | 206007 | 120 s | `--longest 3` | 140 | 13,860 | 19,817 |
| 48755c0 | 206201 | 150 s | as 206001 | 280 | 18,008 | 21,222 |
| | 206202 | 150 s | as 206002 | 120 | 11,601 | 18,252 |
| | 206203 | 150 s | as 206003 | 194 | 8,267 | 13,703 |
| | 206204 | 120 s | as 206004 | 36 | 18,699 | 33,323 |
| | 206205 | 150 s | as 206005 | 96 | 17,898 | 22,071 |

None of this shows that 72eb7d5 mends seed 203003. Its first options were not kept, a seed fixes no timing, and 120 s of slow clocks
did not break 7064df9 either (seed 206055). The evidence for the fix is its unit test. In the first six runs lag was at most
0.66 s too low. It was null in 6% to 46% of office reads, since wrong clocks outlast the restarts of a storm.

The short storm of `make test` once broke `blocked`, and the checker was wrong. A plant node had been restarted, and each of the five
writing clients then failed once on it, within 0.3 ms, on a connection to the dead process. Four did so before the mark `settled`, and one
57 ms after it. Excusing a first failure would also excuse a real one. So a client now sees that its connection is closed before it sends,
and connects again. That write must succeed, and the closing must have a fault to explain it.

That first form was weaker than the rule before it. It forgot a closing if the node then refused and another answered, so a node could
shut its writers out in calm. The first mend, f1ecef8, let a fault during the next write excuse a closing. Since 40df143 each closing has
its own two times, and a refusal by a node that should be running needs a fault too. One gap is left: a closing just after `settled`,
before that writer's next request, cannot be told from one just before.

## After the last fix

All runs are of 12685b1's source. The simulator passed seeds 7,100,000 to 7,119,999.

| Where | Seeds | Options | Rules broken |
|---|---|---|---|
| One machine | 207001 to 207007 | as 206001 to 206007 | none |
| | 207008 | 120 s, `--also outage`, tiny budget | none |
| One machine, three runs at a time | 207202, 207203, 207205, 207206, 207208 | as 207002 and so on | none |
| | 207201, first attempt | as 206001 | `crash`, `blocked`, `unfinished` |
| The same, with no benchmark beside them, and the harness of 80ed06d | 207201, second attempt | as 206001 | none |
| | 207204 | as 206004 | none |
| | 207207 | as 206007 | none |
| Seven VMs, 300 s | 207101 | `--also moves postgresql`, short seals, expiry | none |
| | 207102 | `--also outage postgresql`, tiny budget; a plant machine destroyed | none |
| | 207103 | the defaults | none |

Seeds below 207200 were recorded before 40df143, so their records lack refusals. They pass its rule for closings, and in each all three
nodes of every plant saved writes after `settled`. An earlier attempt at 207204 was stopped at its start.

On the VMs each start of a node matches a fault. The clocks were set before each run, and drifted by up to 16 ms.

In the first attempt at 207201 an office node and a plant node ended by SIGKILL within 0.1 s of each other, with nothing in their logs. The checker had not
killed them, and the kernel counted no kill for want of memory. A node signals only its own SQL workers, before it reaps them. The storms
then stopped halfway, with more nodes down, which explains the other two rules. The run is not counted as a pass.

The sender was very likely the test harness of another run. A benchmark of 62 nodes ended on the same machine within that second, and its
teardown then waited in vain for one of its "nodes" to die. The harness killed each remembered process id that still existed, after the demo had
already reaped them, and ids came round about every 25 s. The ids were not logged, so this is not proved. It now checks a process's start time first.
A seed does not fix a run's timing, so the second attempt's pass does not prove the cause either.

## The check of release 0.2.0

The list of promises was made afresh from the manual, and held against the rules.

| New promise | Added |
|---|---|
| Faults during a catch-up cost only time | `--also catch-ups one-landing` and `--history`. The summary counts the faults on nodes that met several chains with a gap |
| A busy office drops nothing | the rule `dropped`, from the alarm and from two counters that start again with the node, and so are polled |
| The third copy follows | a run must end with three replicas of each chain at its last position |
| A revoked token gets no answer | `--also tokens`, and the rule `revoked` |
| A shorter retention waits to be confirmed | `--also retention`. Erased rows break `skipped` and `load` |
| A write that got no answer cannot undo a later one | `revived` was there. Its writers now have 5 s in all |
| A node that is cut off answers an upload with 503 | nothing: the relay uploads, and the record does not see it |

To show that the new rules can fail on real processes, 0.1.0 got a storm at its plant (seed 311004). It broke `revived` 8 times,
`revoked` 4 times, and with an unconfirmed retention `skipped`, `lookup` and `load`. `dropped` has failed only doctored histories.

The gap in `blocked` is closed. Times could not tell a late notice of a kill from a closing in calm, so the client now notes whether the process
at the other end is still the same. If it is, the closing is excused only during a fault, and no longer for 15 s after it.

### A handshake that gave a write a second life

`revived` took a write to be over 5 s after its start. But the writers' timeout was Python's, which starts again with each step, so a
slow TLS handshake made the rule claim more than the client had waited for. Telegraf's timeout covers the whole request. With that mended,
the question was whether the system counted the handshake, and it did not.

Storms did not show it: 24 pauses of about 5 s, with 24 writers that connect anew for each request, broke nothing (seed 311007). It takes
two stalls, so it was staged. All three nodes are frozen, and a client connects. Its node wakes at 4.5 s, finishes the handshake, takes the write with
a fresh 4 s, and freezes again. The client gives up at 5 s and saves a correction through the others. Then the first node wakes.

| | The old value came back |
|---|---|
| Before | 4 times of 4 |
| With the first request dated back by the time that the handshake took (5d89091) | 0 of 4 |

Counting from the connection's start was rejected, since pools connect long before they write.

It had a relative. An upload's time does not count, so neither did a freeze that began while the node was reading a large body. Staged with 8 MB and a
freeze of 6 s, the write got a 204. Each read now compares its own end with when the kernel had the bytes, and a delay of 0.5 s or more counts as the node's (8fa1016).
The write gets a 503. Counting every delay was rejected, because TLS waits inside a read for the rest of its record. So shorter stalls still pass for upload.

### Runs on the way

All were on one machine, with a load average of 25 to 265 on 32 cores. "Catch-ups" is three substations, `--history 5m`,
`--also catch-ups one-landing tokens`, `budget.outage=600s` and `budget.catch_up=12s`.

| Commit | Seed | Options | Faults | Rules broken |
|---|---|---|---|---|
| 3afd9d6 | 311001 | as 206001 | 195 | none |
| | 311002 | as 206002 | 85 | none |
| | 311003 | catch-ups | 113 | `crash`, `unfinished` |
| before 720596b | 311005 | catch-ups | 147 | stopped by hand, so `unfinished` |
| | 311006 | catch-ups | 160 | none |
| 720596b | 311008 | as 206003, with `tokens retention` | 169 | none |
| | 311009 | three substations, `--history 8m --longest 3 --also catch-ups moves rot` | 314 | none |
| 5d89091 | 311010 | as 206002, with `tokens retention` | 84 | none |
| | 311011 | two substations, `--fill --longest 12 --also catch-ups one-landing tokens` | 83 | none |
| | 311012 | three substations, `--history 10m --also catch-ups one-landing`, the default budget | 195 | none |
| b10ec3a | 311013 | as 312002 below | 169 | `harm`, `unfinished` |

In 311003 an office node ended 0.6 s into a pause, with nothing in its log. That was the second in which the shell that had put the run in the
background ended. A stopped `sleep` under such a shell died the same way, by SIGHUP, and lived under `setsid`, which all later runs used. The
node's exit code was not kept, so this is not proved; a `crash` now records it.

In 311005 the checker was wrong. A revocation lost its answer, its repeat was told that there is no such token, and the operator went on insisting.
That answer now ends the command, and binds from `settled` on.

In 311013 it was wrong again. `weir history` shares its files among a plant's nodes by hard links, so one flipped bit damaged all three disks.
The nodes refused each other's bad copies and kept their alarms, as they should. Each node now gets a copy of its own.

### Runs of the finished source

Each substation took 150,000 samples/s, through 120 to 150 s of faults. The programs of bececa5 and f6599f7 are the same, byte for byte.
"Joint" counts the faults on nodes that met several chains catching up.

| Commit | Seed | Options | Faults | Joint | Reads | Lookups | Rules broken |
|---|---|---|---|---|---|---|---|
| e6aee28 | 312001 | catch-ups | 170 | 66 | 1,947 | 9,609 | none |
| | 312002 | catch-ups with `folders rot` for `one-landing`, `office.replace_after=3s` | 209 | 55 | 2,090 | 10,540 | none |
| | 312003 | as 206001 | 217 | 17 | 3,529 | 6,538 | none |
| | 312004 | as 311010 | 71 | 0 | 2,653 | 5,641 | none |
| bececa5 | 312005 | as 311009, with `--history 5m` | 344 | 79 | 7,256 | 30,504 | none |
| | 312006 | as 311008 | 183 | 0 | 5,136 | 10,861 | none |
| | 312007 | catch-ups without `tokens`; s01, its link and the office spared | 65 | 4 | 11,752 | 44,914 | none |
| | 312008 | `--longest 14 --also tokens` | 46 | 0 | 7,071 | 13,893 | none |
| | 312009 | as 311012, with `tokens` | 179 | 121 | 11,236 | 39,513 | none |
| f6599f7 | 313001 | as 312001 | 166 | 56 | 2,820 | 16,350 | none |
| | 313002 | as 312002 | 228 | 76 | 2,935 | 16,099 | none |
| | 313003, first attempt | as 312003 | 132 | | 28,415 | 38,897 | hung, and was stopped by hand: `unfinished`, and `invisible` for the chain that was never enrolled |
| | 313004 | as 312004 | 92 | 0 | 3,695 | 8,327 | none |
| The same program, with the operator mended | 313003 | as 312003 | 219 | 9 | 9,583 | 12,297 | none |
| | 313005 | as 312003 | 226 | 32 | 9,917 | 11,945 | none |

In the first attempt at 313003, one voter was drained, and another was cut off 0.2 s later. The drained one's heir waited for the one that was cut off,
as a voter with an empty log must, and said so with `directory_waiting`. Files and queries went on, but no command could pass. The enrolling
operator kept the cut until its command had passed, so each waited for the other. It now ends the cut if that alarm shows, and the command must
still succeed. The guarantees now name this wait. A seed fixes no timing, so the later passes do not show that this office would have healed.

**On real machines.** Six office nodes, three plant machines and one client, with three substations at full rate for 190 s. Besides the checker's own faults
on the links, 18 struck the machines: ten power losses (of a whole site five times, and twice onto an empty disk), four pauses and four partitions.

| Commit | Seed | Writes saved | Unanswered | Reads | Lookups | Rules broken |
|---|---|---|---|---|---|---|
| 2afe3a8 | 320001 | 24,719 | 195 | 15,824 | 61,453 | none |
| 8b11292, after the last fix | 320002 | 26,952 | 223 | 15,964 | 61,218 | none |

## Deep queues

The second check of 0.2.0 followed more speed work, and three paths that start only under pressure: solved shards for a lagging replica, peers held back
for a diode, and packets set aside for lack of room. No storm had a backlog or a port that would start them.

| Promise | Added |
|---|---|
| A slow or busy office is only slower | `--also slow-ports`, `--incompressible`, and `--history` with `--fill` |
| At `office.spool_max` a catch-up takes further turns | `--also cramped` |
| A write whose client has gone undoes no later one | a hasty writer at each plant |
| `values_at` and `trend` are right, now in one exchange | two more questions of the books |

The summary takes from the nodes' metrics how far each path ran. It counts a fault as meeting a path, or a joint catch-up, if that was seen during the fault
or in the 2 s before. Earlier counts lack those 2 s, and so missed faults that silenced the nodes that were asked.

**A full spool halted its chain** (seed 401004, the first `cramped` run). In 300 s of calm neither chain applied anything, while the replicas turned down 41 GB.
At the bound the furthest span made room for a nearer one, which was right for plain carousels. But the overlay gives an old span only a part of its shards until
the younger spans are known. So old spans that could never finish held all the room, and evicted the young ones that would have solved them.
Dropping the nearest would not do, since a gap's own span must always land. The middle one now goes, so both ends move on (acda690).

| Spool, as a share of the backlog | A half | A quarter | An eighth |
|---|---|---|---|
| The furthest makes room (virtual time, `small_spool_test.cc`) | 454 s | over 19 min | over 19 min |
| The middle one does | 54 s | 93 s | 176 s |

The new question about `values_at` failed once, and the checker was wrong. After a ruling on a fork, a source has delivered nothing until its new history
arrives, and the manual says that the value is then withheld. The model now expects that, exactly when the answer has that notice.

**Changed tests.** Every changed or removed expectation since 4dd3edd was read by someone who had not changed it. Two tests had become weaker. That of the time left no longer
checked `progress`, `office_is_slower`, or a very slow office. All three are back, and pass. That of an override no longer tried the revoked token
as soon as the node started, and now does so again. The default budget's share of the link may now be 0.25, not 0.24, which is the price of the last chance.
A plant's invariant now lets sealed files that lay behind a gap at the start run ahead of the log (b668fea). That is looser, but those rows are committed.

### The runs

Nine early storms (seeds 401001 to 401010 but 401003, up to 90c00cb, some at a lower rate) broke no rule, except 401004 above. Its options passed after the fix, as 401005.
The whole check is eight storms of 100 to 130 s, at 150,000 samples/s for each substation. The first four have `--also catch-ups slow-ports`, `budget.outage=30m`
and `budget.catch_up=37s`, which is 48 repeats as by default.

| Seed ends in | Options |
|---|---|
| 1 | two substations with their nodes spared, `--history 12m --incompressible --also one-landing tokens` |
| 2 | three substations, `--history 10m --also moves rot`, `office.replace_after=3s` |
| 3 | two substations, `--history 10m --also cramped` |
| 4 | two substations, `--history 10m --fill --also rot folders` |
| 5 | two substations, `--also postgresql`; s01, its link and the office spared |
| 6, 7, 8 | as 206001, 311010 and 311008 |

In the first round, run 1 had three substations and spared none, and run 2 was incompressible. The machine's load average was 75 to 370 on 32 cores, which thinned the reads.
The last four columns count the faults that met each.

| Commit | Seeds | Rules broken | Writes saved | Not saved or unknown | Reads and lookups | Faults | Joint catch-ups | Solved shards | Set aside | A waiting diode |
|---|---|---|---|---|---|---|---|---|---|---|
| a16b39b | 402001 to 402008 | none | 114,836 | 6,519 | 105,955 | 886 | 246 | 11 | 12 | 17 |
| 328a9e3 | 403001 to 403008 | none | 137,905 | 5,262 | 96,135 | 851 | 207 | 12 | 13 | 14 |
| a7ea733 | 404001 to 404008 | none | 129,568 | 5,191 | 105,508 | 841 | 216 | 28 | 21 | 15 |
| 48b253a | 405001 to 405008 | `harm` in 405002, `lookup` in 405007 | 185,527 | 4,391 | 272,727 | 1,000 | 291 | 10 | 16 | 14 |
| 900109f, the last fix | 406001 to 406008 | none | 139,680 | 4,250 | 177,694 | 980 | 259 | 7 | 17 | 17 |

In both failures the checker asked for more than is promised, and its rules were changed (f6fed98). Seeds 406001 to 406004 passed the rules as they were.

- In 405002 the office showed a plant's `span_damaged` over 15 s after the rot. One link was dead, so that alarm was the last that the office had heard. The other
  chain's came back for half a second, probably from an old file. The office's echo is now excused after a rot at that plant, whose own statuses keep the limit. The record then passes.
- In 405007 `values_at` withheld three values just after a ruling on a fork, with no notice that nothing was delivered. `complete_through` can then be 1970-01-01 as well as null,
  which two of three short storms confirmed (407001 to 407003, all passed). That errs on the safe side, and was left. The old record lacks the notices, so it cannot be judged again.

**On ten real machines**, three plants began 620 MB behind, and each office node's traffic to its peers was capped at 60 Mbit/s for 170 s. Fifteen
faults struck the machines: eight power losses (two onto an empty disk, two of a whole site), four pauses and three partitions. They are counted by their planned times.

| Commit | Seed | Rules broken | Writes saved | Reads and lookups | Faults in joint catch-ups | With solved shards |
|---|---|---|---|---|---|---|
| dd31ca0 | 420001 | none | 50,965 | 45,703 | 15 | 6 |
| a7ea733 | 420002 | none | 45,351 | 46,134 | 13 | 6 |
| 900109f, the last fix | 420004 | none | 49,005 | 53,808 | not counted | not counted |

The cap did cost time. In both runs, after the whole office lost power, some chain was unreadable on and off for about 30 s, until after the cap was lifted.
The first run's logs show connections between living nodes timing out. Probably the cap's queue held more than the 2 s that a peer is given.

## Not yet covered

- Runs last minutes: no 8-hour window, and no expiry or eviction at a plant. No rule requires that a
  retention erases anything, or that a dead node's chains move by themselves.
- No clone, resumed snapshot or `dismiss-fork`.
- No `energy` or means of `trend`, and no retention that is confirmed. Other tests have them, but under no storm.
- No rule reads `lag_basis` or an answer's notices, or bounds how long lag stays null before the clocks are right.
- No rule holds a write's answer to its 4 s, or judges the answer to an upload. Nothing runs a node outside its certificate's validity.
- The largest backlog under faults is about 1 GB on each of three chains. No rule judges the time left. No run mixes two releases.
- The checker captures no packets. On one machine P10 rests on the missing route.
- `incomplete` stops at a plant's first clock step.
- `late` says something only where a chain's whole way is spared, as in seed 175104.
- The checker cannot choose the replica that answers, so the last comparison may not read all three.
- Real machines have no operator who adds or replaces a node.
