# Pacing by what waits in the outbox

The outbox is a queue with one lane. Every byte of carousel that waits in it delays the next live
span, and the configured link rate may be wrong. The sender has one signal: which files are still
there. Three different things make files wait, and each wants a different answer.

| Cause | What a listing shows | Answer |
|---|---|---|
| a slow link | files go one by one, ever later | fewer repeats |
| a diode that polls | nothing goes, then all at once, again and again | nothing: it is not congestion |
| a stall | nothing goes, once | stop, then send the backlog flat out |

A setting for the pick-up interval would be wrong whenever someone changes the diode, and a wrong one
stops the carousels. So it is learnt: the second longest wait that ended in a batch, over 150 s.

All figures are from virtual time, with the real sender and the relay's diode at a tenth of the
configured rate.

| Rule | Link in use | Longest lag without loss |
|---|---|---|
| cut the allowance by a fifth for each late file, add 1% otherwise | about 55% | 0.5 s |
| fall to 75% of the measured drain, add 2%; any two files gone together are a batch | 90% (a limit of the test rig then) | 1.2 s |
| **the same, but a batch must exceed what the link could have carried** | 98% | 0.33 s |

The first rule punishes one queue many times over. The second fed on itself: a large file followed
by small ones looked like a poll, which allowed a longer queue, which made larger batches.

Other faults that the runs showed:

- Credit saved during a pause was spent in one large file, which caused the next pause. A backlog
  drove the allowance to its floor that way. Only the floor's rate is now made up for.
- The allowance jumped straight to 75% of the drain, which after a stall is nothing, and the backlog
  crawled for 16 s. It now falls by at most a quarter a file, and a stall of 30 s resets it.
- Carousels earned no credit while the outbox was full. On a diode that takes fewer files than
  configured it nearly always is, and a two-minute outage took 448 s to heal on a 50 s budget.

A diode that is short of files rather than bytes still gets only a 64th of the configured rate for
repeats, with an alarm. Lengthening the tick by itself would do better, and was not built.

A file that the diode never takes, such as one over its size limit, would look like a stall for ever.
So a stalled sender writes one bare heartbeat; if that goes, the files before it were passed over.

## What real processes added

An 8-hour backlog takes 1.17 times its time at link rate in virtual time, but took 129 s for
78 s of link on real processes, with the machine at twice its core count in load. The relay took 94
to 117 MB/s, and the allowance averaged 110: late pick-ups on a busy machine look like a slow link.
Whether the relay or the allowance set the pace was not separated. Holding the allowance at the link
rate during a backlog, where live lag does not matter yet, is the first thing to try. The last 9 s
went on a gap in the newest live spans, which the hiccup carousel filled; why the office lacked them
was not found.
