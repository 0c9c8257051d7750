# Diodes as they really are

## The problem

The [pacing](outbox-pacing.md) was tested on a diode that takes a whole batch in an instant, and that pushes back when it is
slow. Vendors' manuals describe others, and at fe9868f each went wrong without a word: a poller that takes files one by one had
twice its lag, a diode with a queue of its own fell behind for ever in state `live`, one that drops the excess could not be healed by
resends, and before one that never deletes the plant removed files unread.

## Pollers

A visit used to be many bytes gone within one tick. Now it is a pause after which files leave three times as fast as one file's
crossing would explain. The figures are from `outbox_gauge_test.cc`, with 240 Mbit/s to send.

| Step | What it showed |
|---|---|
| That rule alone | A poller of 1 Gbit/s was learnt. One of 100 Mbit/s was not (lag 19.5 s, 16 Mbit/s carried), and a plain link of 20 Mbit/s had a lag of 37 s |
| Make up for a pause over 32 files, not in the next | Both mended. One large file after each pause had looked just like a slow link, and had caused the next pause |
| Believe the first visit, and go back to the full rate | Worse: lag 57 to 92 s at 100 Mbit/s. An overloaded poller never pauses, so it was forgotten and learnt again |
| Pace a poller at 85% of the rate seen during its visits | 20 s: a visit of six files overstates the rate by a fifth |
| **The same, leaving one file out of that rate** | Lag within the pick-up plus 1 s for 13 kinds of poller, and the planned rate within 10% of what crosses |

On real processes with a scan every 10 s and 50 files a second, the longest lag was 10.0 s, and 20.0 s with two unchanged scans.
The round before the first visit still costs twice that, also after a failover. Writing on through a stall would avoid
it, but would fill the outbox of a diode that takes few files. Such a diode still gets only a 64th of the rate, but the stated
catch-up now counts the time in which no file could be written.

With 450,000 incompressible samples a second into a cap of 100 Mbit/s, the longest lag in each 20 s was 6.0 to 6.6 s at fe9868f, and is 0.44,
0.18, 0.16 and 0.15 s (one run each). Echoes now wait for the allowance like all other repeats; that change and the above were not timed apart.

## A diode that never deletes

The plant cannot learn from a listing, but a folder has access times. Each file is given one of zero, which the first read moves even under
`relatime`. Comparing it with the modification time was rejected: a quick diode reads within the clock's granularity. Someone else may
read a file, so reads count only while they keep coming. That at first made a real stall of `link.remove_after` into an outage: in a test
with a stall of 6 s, the plant removed 34 files unread. Now reads that have gone on for that long are taken to be the diode's, and their end for a stall.

Under `noatime` no read ever showed. So the plant also asks inotify, which reports every read through this machine's kernel, whatever the mount.

FTP has no command that tells whether a file was read, and libcurl's SFTP cannot read an access time. There the choice is between removing by age and
a full outbox, in which the diode gets nothing new. Refusing such a diode would help nobody. A file that is removed unread is no worse than one that the
diode loses: the budget heals it, and beyond the budget the chain halts with an alarm. The same holds if a leader starts in mid-stall, since it has seen no reads.

## What only the office can see

Each manifest now carries the bytes written before it, so the office knows the sizes of lost files.

| Limit | Evidence | Rejected |
|---|---|---|
| Rate | in five seconds, a quarter more was sent than has arrived in any second since | Testing whether losses are evenly spaced: sharp for an ideal bucket, but a real diode's rate wanders |
| Size | five lost runs, each of larger files than any that arrived since the first of them | "Larger than any since its own loss", which chance gives whenever files shrink |

On real processes, a rate cap with a buffer of two files was called a size limit, since it loses large files first. A size is now blamed
only if few small files were lost as well.

Heavy loss by chance can look like a rate, so that evidence only words an alarm that fires anyway. If every file is too large, the office
would hear nothing, so a heartbeat follows each hundred large files, at 1% more files.

A resend cannot be steered from the office. But an operator who asks twice has told the plant that the first try failed, so each repeat gets a
quarter of the rate, which also shrinks the files. In virtual time a diode of a tenth of the rate takes at most three resends, one that
loses files over a sixth of the full size at most four, and one with `--mbit`. Putting the rate in the code's digits would have
broken older plants. The rate is not in the log, so a failover loses it.
