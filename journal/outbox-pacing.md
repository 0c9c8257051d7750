# Pacing by what waits in the outbox

The rules for the rate that this page describes have since [been replaced](files-or-bytes.md).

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

## A slow link's ceiling

The rule above finds a slow link's rate by climbing past it, every few seconds. A queue shows only
once it is two ticks long, so lag p99 on a tenth of the rate was 300 ms in virtual time and 378 ms on
real processes. A lower threshold would take a diode that deletes after sending for a congested one,
for ever. Instead the rate at which a queue began is kept as a ceiling for two minutes. It is learnt
only from a queue that begins during a climb, well below the configured rate and with the allowance
in use, so one late pick-up on a sound link does not slow a catch-up.

`link_catch_up slow 2.5 32 1 3 budget.outage=1h budget.catch_up=150s`:

| Ceiling | Link in use | Catch-up | Lag p99 |
|---|---|---|---|
| none | 97% | 276 to 281 s | 295 to 305 ms |
| 90% of the drain | 87% | 345 to 353 s | 145 to 219 ms |
| **95% of the drain** | 92% | 307 to 313 s | 147 to 221 ms |

The price is a catch-up 12% longer on such a link, and up to two minutes to notice that it is mended.

The rate by which the plant states its catch-up is a mean over 20 s, and at first it only drifted down to a new ceiling. The simulator found a plant
that stated 5 s at 111 kB/s while it held itself to 9 kB/s. The mean now falls with the ceiling.

## A backlog on real processes

An 8-hour backlog took 1.17 times its time at link rate in virtual time, but 129 s for 78 s of link on
real processes. A trace of the link, the allowance and each replica's spool, once a second, showed
four causes. With a 30-minute backlog of 0.6 GB:

| Change | Link while the backlog leaves | Current after |
|---|---|---|
| none | 44 to 102 MB/s | 12 s |
| the relay reads the next file while the last one crosses | 49 to 126 MB/s | 11 s |
| and a backlog tolerates a queue of 300 ms; in memory (tmpfs) | 111 to 131 MB/s | 6 s |

- **The relay** set the top rate. It read a 9 MB file only once the wire was free, so the wire stood
  idle for each read. The virtual rig had had the same fault, and only the rig had been mended.
- **The allowance** cost the first four seconds. The live spans kept during the stall make one file
  of twice the usual size, whose queue looked like a slow link, just when the measured drain was
  nothing. Holding the allowance at the link rate was not needed, and would flood a slow link.
- **Held live spans** cost the last nine (journal/redundancy.md).
- **The disk** remains. Interleaving makes the last 41 s of spans complete close together, and all of
  a shorter backlog at once. Three replicas on one disk installed about 190 MB/s each, so that leaves
  3 s after 8 hours, and is why a small backlog misses 1.25 times. A shorter spread would trade that
  for a whole turn of the carousel after a long burst. Writing shards in place and syncing them
  early would hide it, and was not built.

## The tests, checked afterwards

- The backlog test scored 1.265 against its 1.25, and had been moved from 8 hours at a 125th to 4 hours
  at a 50th, in the commit that mended the rig's diode and its lag measure. The move was not needed:
  the first workload is back, and scores 1.21 on ten seeds.
- The live test's seed loses no file in 10 minutes, so its guard that some are lost failed, and it
  runs for 20. That hid nothing: at 10 minutes the other 19 of 20 seeds lose files, and all have a
  p99 of at most 8 ms against the limit of 100.

## FTP was slow, and its test did not notice

The first test of FTP under TLS failed once, because the outbox had too few files to fill. Counting showed 1.3
files a second, and 4.5 on plain FTP, where 14 were wanted. A trace showed libcurl 7.88 idle for 200 ms before a
reply that comes at once, while it opened the data connection. Driving it through the multi interface, with a poll of
2 ms, gave 14 on plain FTP and 4 to 6 under TLS.

Under TLS the handshakes were suspected, but one takes 4 ms. Uploads were failing, and each failure costs a pause of
250 ms. TLS 1.3 sends its session ticket after the handshake, and libcurl may close a short upload before then. The
server then sees a reset (426), or the next connection has no session to resume (522). Of 40
uploads by `curl` itself, 22 failed under 1.3 and none under 1.2. Offering only 1.2 took three alternate runs from 6.2
to 7.7 files a second to 13.8 to 14.0. vsftpd with its default ciphers and an elliptic key has no 1.2, so a refused
handshake is tried again with 1.3, at the old pace. The tests passed throughout because every file arrives in the
end; one now counts failures.

## A ceiling where there was none

On separate machines, one chain of 14 took 133 s on a budget of 112, and in an 8-hour run three took 573 to 653 s. Each had
`catch_up_stretched`, and a rate of 160 to 190 Mbit/s. The first had carried a median file in 16 ms, and its alarm, which comes late, lasted a
minute: that fits a ceiling's life of two. A few TCP stalls in a row cut the allowance far enough for the next one to look like the end of a climb. It happened
before files were even, too. Two chains that missed at ff34ae3, with 116 and 126 s, were blamed on their relay's machine, and may have been the same.

A slow link's delay grows file by file, and a stall's does not. So a ceiling is learnt only if the file before was already
half as late as is tolerated (576ef20). A test of the gauge alone fails without that. On a true 100 Mbit/s link, lag p99 went from 150 to 152 ms in virtual
time, from 354 to 341 ms with uploads, and from 225 to 278 ms with a folder, in one run each on a busy machine.

The evidence from real networks is thin. With 1% of packets lost, each of 14 chains ran 100 s with each sender. Of 208 Mbit/s wanted, three old
ones sent 167, 183 and 197, and two new ones 205 and 100. That last had a stall every two or three seconds. Two of the three late chains also had
usual uploads of about 50 ms, where the new rule may not help.
