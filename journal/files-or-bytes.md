# Telling a limit on files from a limit on bytes

## The problem

A gigabit diode that took 12 files a second, in place of 14, made the plant believe in 15 Mbit/s. An outage that heals in 6 s had then not healed after 150.
The [earlier gauge](outbox-pacing.md) answered every waiting file by sending fewer bytes. That is no help if the diode is short of files, so it went on down to its floor.
It also kept a slow link's rate as a ceiling, with four rules for how long, and planned by a mean over 20 s. After a slow spell the rate was back only 40 s later.

`link_pacing` shows both. It runs the real sender in virtual time, with more to repeat than fits, at a hundredth of the bytes.

## Options

| Option | |
|---|---|
| Fit a fixed time and a rate to each file's crossing | not built. A listing shows a take up to 72 ms late, which is about as long as a crossing |
| Aim for files that take eight times as long as a small one | not built. It suits a fixed cost for each file. But a diode with two separate limits would get eight times the lag for nothing |
| Lengthen the tick, and keep the earlier rules for the rate | not built. It needs a second search, to learn when the tick may shorten again |
| **Let the diode set the number of files, and choose their size by trial** | built |

Once two files wait, the sender writes no more until one is taken. Fewer files then need no decision, and end by themselves. One waiting file would give less lag, but a diode that polls would then take one file at each visit for ever, and never show its rhythm.

A trial sends another size for one round. A size's merit is its rate over the tenth root of the size. So the smallest wins where the rate stays the same, and where each file costs a fixed time the winner uses 90% of the rate.
The ceiling, its four lives, the floor of a 64th, the rule for a starved link and the rule for a poller on a small link are gone.

## Figures

A folder, with `link.mbit=1000`. The share is of the most that the diode takes in files of 64 MiB, and `link.share` caps it at 90% of a gigabit. Lag is the age of the newest file that has crossed, as median and p99.

| The diode takes | Share before | After | Lag before, s | After |
|---|---|---|---|---|
| all | 90% | 90% | 0.10, 0.14 | 0.10, 0.14 |
| 12 files/s | 1% | 90% | 0.41, 0.64 | 0.26, 0.34 |
| 1 file/s | 1% | 93% | 5.3, 7.5 | 3.5, 4.0 |
| 400 Mbit/s | 88% | 100% | 0.10, 0.14 | 0.15, 0.22 |
| 100 Mbit/s and 5 files/s | 10% | 100% | 0.96, 1.6 | 1.1, 2.3 |
| a gigabit, plus 50 ms a file | 33% | 99% | 0.15, 0.28 | 1.8, 2.3 |
| 100 Mbit/s, plus 100 ms a file | 13% | 94% | 0.55, 0.89 | 4.5, 9.2 |
| all, at a scan every 10 s | 81% | 91% | 9.1, 10.1 | 9.6, 10.1 |
| 8 files/s, at that scan | 2% | 90% | 14, 22 | 9.8, 10.4 |

After 30 s at 50 Mbit/s or at one file a second, 80% of the rate was back in 1 to 11 s. Before, it took 39 to 43 s.

On real processes (`bench/few_files.py`, on a busy machine), the office was current this many seconds after an outage of 90 s:

| Files a second | Release 0.3.0 | Now |
|---|---|---|
| 30 | 5.8 | 5.8 |
| 12 | over 150, three times | 7.2, 7.2, 7.0 |
| 8 | 78 | 7.3 |
| 2 | not run | 6.6 |

A plant with 15,000 samples/s and 8 hours of history had once been seen to send 0.88 Mbit/s on a link of 5. That did not happen again: release 0.3.0 sent 4.4, and the new gauge 4.5.

## What it costs

A fixed time for each file can be paid only by large files, and those take long to cross. So such a diode now trades lag for rate, whenever the plant has more to send than small files carry.
A diode that deletes a file only once it is sent looks a little like that. At 400 Mbit/s its p99 went from 0.13 to 0.68 s, and its share from 82 to 100%.

The gauge is no shorter than before. It is now four parts, of which only one knows about listings.

## What went wrong on the way

- **The first version trapped itself at 2 files a second.** Six files were written before the first was overdue, the oldest then counted as a stall, and nothing more was written until all had gone. A stall is now judged by the time since the last take.
- **Forgetting meant leaping to the top rate.** One false sign of a poller then put files of 9 MB on a link of 100 Mbit/s, and lag was 6 s. Now the size only resumes its growth.
- **FTP got 6 to 67%** where a folder got 90. Its listing ends after the tick's file is due, so the sender acted on the listing before. A listing now releases the file itself.
- **A trial of larger files found nothing to fill them with,** since repeats are planned by the rate that has been found. While they are short of capacity, they now take up whatever the allowance gives.
- **Waiting for rounds of even files** was meant to mend a wrong measurement at the start. It slowed every search: half a file a second got 23 to 38%. The true cause was a step back that raised the size in mid-trial.
- **A fixed spacing of files for every slow poller** cut a sound one from 87 to 79%, and large files hid its rhythm. The spacing now doubles only while its visits show a falling rate.
- Sealed packets are now cut at most half a tick's bytes at a time. With no such bound, a disk on which each job takes a second no longer held the repeats back, and the test of the catch-up that is then stated had nothing to measure.

## Still short of 85%

| The diode | Share |
|---|---|
| scans every 1 to 3 s, and also takes only 8 to 15 files a second | 46 to 90%, and 6% in one run of 18 |
| scans every 250 ms, and deletes a file only once it is sent | 79% |
| is as slow as `link.mbit=100` or 200 says, and takes 3 files a second | 81 to 85%. The plan leaves that much of `link.share` unspent at this scale |

A visit of a second has too few files to measure a rate by, and the diode passes in and out of counting as one that polls.

A poller of 750 ms with 8 files a second got 2%, until quick pollers had their files spaced too. It now gets 90%. For pollers of 1 to 2 s, none of these helped, one run each:
judging by visits from 0.4 s (46 to 75%), only from 2.5 s (90% at 15 files a second, but 1 to 30% at 8), or spacing the files once the rate has fallen to 85% (12 to 86%).
