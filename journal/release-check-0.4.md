# What the simulator found before 0.4.0

Each sweep ran on seeds of its own: half plain, a quarter with `--forks`, and a quarter in stories. A seed costs about 0.6 CPU-s.
Any change of a protocol changes each seed's course, so a seed replays only on its own code.

| Code | Seeds | Failed |
|---|---|---|
| 84efd57e | 23,660, from 1,000,000 | 11 |
| e733b262, with a24bf118 and ec93e157 applied | 20,000, from 1,100,000 | 10 |
| 4d5cd1a4, with the fixes for the second sweep | 2,150, from 1,300,000 | 0 |
| 3efc4657 | 5,350, between 1,304,000 and 1,314,000 | 1 |
| 06eea996 | 3,882, from 1,400,000 | 1 |
| 15ac236c | 15,250, from 1,420,000 | 2 |
| 84604ed4, which has the release's program | 5,008, from 1,500,000 | 0 |

Between the last two sweeps only 82021dd2 changed the program, in how the status lists gaps; 30 seeds gave the same counts of events with that.
The numbers from 1,400,000 had been used once [on far older code](partings.md), where they took other courses.

## Fixed

| Seeds | Cause | Fix |
|---|---|---|
| 1110321 | **A wrong `complete_through`.** A leader whose disk hung applied nothing, while its followers acknowledged writes. Its tick looked empty, so its heartbeats said that nothing was missing. We first blamed the sender, whose guard was right | f16cae99 |
| 1008307 | **An understated lag.** A restored office took its baseline from a resumed plant | a24bf118 |
| 1006421 | A second, rotten copy of a piece was written into a file that the store had already checked | 573a1652 |
| 1004471, 1005039 | A ruling waited for a span that was larger than the room for held spans | 066654c9 |
| 1006376, 1020648 | An idle plant's heartbeats were late, and their few hundred bytes were taken for the diode's rate. It then needed over 10 s to grow from 8 bytes a second. An earlier guess, that stalls passed for polling, had mended something else | e143a753 |
| `--forks` 1110588 | A ruling never ended. The plant had been resumed in an epoch that the old history had since left, so its heads counted as set aside. A file was lost just then, and the search for the head that had replaced the chosen one passed over all those | The chosen head carries a mark, which its successors keep |
| 1102572, `--story cold_store` 1116948, and by its message 1006828 | The alarm with the resend code came only once the gap was overdue. We first blamed partly arrived spans. In fact any mix that waited counted as filling its spans, long after the plant had stopped repeating them | It counts only while the plant repeats the span, or the solver still has work |
| `--story resumed_plant` 2, once other fixes had changed its course | After a ruling, a gateway kept the gap's first span for good. One replica had missed that span's head, and had it in its pool. The door took that for a copy which the other two could fetch, and they took the offer for a reason not to halt | A replica says whether it has a span in its history, or only aside |
| `--forks` 1401096 | A gateway offered the gap's first span, and then lost its disk. While any later span waited there, two replicas went on believing the offer. We took the 10 minutes for which a gateway is believed to bound this, but after 15 the chain still gave no resend code | afdbe43d: an offer ends when the gateway's nearest span is beyond the gap |

## The simulator's own demand was wrong

| Seeds | What happened | The demand now |
|---|---|---|
| 1108973, `--forks` 1111622, and by their messages 1002907 and 1007580 | A plant node waited with `last_copy_damaged`, as it should | The alarm must be true. The operator then removes the file, as the runbook says, and the node must save and show a write within the same 30 s |
| `--forks` 1112660 | A plant node waited its 30 s for the only peer that had kept some files, of which two had rotted. The limit was 30 s too | That wait is added to the limit, in this case alone |
| 1114644 | A replica took 53 live spans from a peer while its disk was slow for 0.2 s. Each kept the delay of up to 2 s that it was queued with, so that disk was busy for 53 s, far into the calm | The 10 s for a write in calm begin once such work is done |
| `--forks` 1311114 | Two gated replicas had different histories, and rightly raised `replicas_disagree`. The simulated operator compared them with the third, which was empty, and so removed neither | The demand is the same. The operator passes over empty copies |

We first blamed 1114644 on a pull's patience, which was wrong, but that was a stall too. Each download that failed in silence made the next wait four times as long, up to a minute, since the peer might only be slow.
So a path that had lost large messages stayed unused for up to 30 s after it mended. Now only a chunk that arrives late lengthens the patience, and until any arrives a download asks for a single one.
`APathThatLostAllChunksIsUsedAgainWithinSecondsOfMending` shows it. On a path of 100 kB/s, the old rule also sent 98 MB to copy 24 MB, and the new one sends under 60 MB.

With the fixes, or for 1114644 and 1113351 with longer limits, each of those seeds of the second sweep ran to its end and passed every other check. So none hid a loss or a wrong answer.

## Not fixed

| Seeds | What is known |
|---|---|
| `--story third_copy` 1113351 and 1105663 | The office had room for 12 kB of a backlog of 30 kB. Old shards cross with young ones riding on them, and the node drops the youngest spans first, so it can rarely solve the oldest. The first seed caught up after 60 s. In the second the window moved on, and the chain halted with its resend code. A cure would keep the thin mixes next to the gap, and just their riders. It is a known issue |
| `--forks` 1421020 | A plant was resumed from a snapshot that was a minute old, during a gap, and then wrote nothing for 50 s. The office held later spans of the old history, and asked for a range that this plant never had. It saw the fork only once the plant's log time had passed those spans'. The ruling then worked, and with a longer limit the seed passes every check |
| `--story restart_in_a_turn` 1425544 | A write that came a second after a faulty diode had mended took 11 s to show, where 10 s are allowed. The office showed the gap meanwhile. Why the repeats took so long was not traced. With a longer limit the seed passes every check |
| `--forks` 1401096, its other half | Beyond a gap, one replica had a sealed span that the other two never copied, so the gateway kept asking about it while the gap lasted |
| 1019381 | The stated limit of an idle copy |
| `--story cut_off_for_a_turn` 1018225 | A span whose packets had crossed was not solved, and needed a second turn. The cause was not found |

## Planted bugs

All 50 were found with `tools/plant-bugs.py --first`: 47 by a simulation, and three only by a unit test. Each failing seed passes without its bug.
The run was at 15ac236c. Two bugs in the gate no longer fitted its code, and `show-the-rows-of-a-given-up-gap` was stopped early. Those three were found at 3a7873c9.

| Rarest | Seeds needed |
|---|---|
| `take-a-full-size-file-as-finished` | 1,587 |
| `show-the-rows-of-a-given-up-gap` | 942 |
| `install-a-file-unchecked` | 497 |
| `drop-a-file-that-was-not-handed-over` | 148 |

The others needed under 100. The three that only a unit test finds are blind spots of the simulator:

| Bug | In the simulator |
|---|---|
| `never-look-at-a-new-mix` | It survived 2,000 seeds at 84efd57e. The windows have so few columns that any plain slice wakes them all |
| `forget-mixes-at-a-restart` | It survived 2,500 seeds at 39efe63f, though earlier versions of the simulator found it. The cause was not traced |
| `defer-only-packets-that-solve-at-once` | Only plants up to release 0.3.0 make such packets, and none is simulated |

## Fuzzers

`tools/fuzz 60` ran all 28 targets at 9b6ef165, under ASan and UBSan, and none failed. A minute on a busy machine is a shallow search for the slowest:
`round_trip` tried 508 inputs, `loaded_file` 1,889 and `peer_message` 4,602. The others tried 18,000 to 670,000 each.
