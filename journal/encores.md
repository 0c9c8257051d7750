# One call for a resend

## The problem

A resend went at the link's rate, twice. An office that is slower drops what it has no room for, and the chain halted again. In a trial with an office of half the link's rate, each plant had to be telephoned two or three times.

## The options

| Option | |
|---|---|
| Put the office's rate into the code | The office does not know it before the resend has begun, and 14 plants share it. The code would also be longer |
| Go on at the link's rate until told to stop | Each pass gives the office one spool more, so a spool of a tenth takes ten passes, and somebody must call again to end it |
| **Go on at falling rates** | Chosen |

The passes that follow are called encores. They have a quarter of the resend's rate, then an eighth, and so on. The first that the office can follow has at least half of the office's rate, and all before it take no longer together.
So the whole takes at most about four times what that office needs. They end at a 64th of the link, or at the rate of the live data, below which no office could catch up.

In virtual time, with a way behind the diode that drops all beyond 12% of the link, one order heals in 9.3 times the backlog's time on that way. That is over four because the usual repeats take half of it.

## Details that took thought

- **Encores have only spare capacity,** so that the stated catch-up holds. With `fastest` nothing is spare, so they take an eighth while the turn is well within the budget.
- **The manifest lists them,** or the office would ask for a second call as soon as the second pass had ended. Their range does not move there, so a gap that a resend has not helped at all raises `gap_overdue` as before.
- **The office waits for a whole encore.** At first its patience was that of the usual repeats. In the trial above, two of three plants were then called again after 36 and 40 s, while an encore was passing what the office already had. Once a resend has helped, the office now waits four times as long as it had run by then. Nor does it take a gap for unsent because the second pass has gone by it.
- **They pin no files.** The slowest encore of 21 days lasts for days, and must not fill a plant's disk.

## What is left

In the trial above, each of three plants now needed one call, and was current after 22 to 25 s. That is one run.

The way of 12% is at the edge, since only the slowest encore fits beside the usual repeats. Of six seeds, five healed in 9.4 to 10.1 times the bound, and one had not healed when the encores ended. We did not trace what that last pass lost. Sending it twice is the first thing to try.
