# Telling a delay from a rate

## The problem

A diode that takes files only once they are 10 s old got 1% of its link. Its files leave at the pace of their writing. The plant took that pace for the diode's, sent 92% of it, measured again, and so on down.

Pollers that are short of files had the same spiral. [The earlier rule](files-or-bytes.md) doubled the spacing of files once in three visits, while each visit lowered the rate. A change to the window's order, which only moved a few bytes,
took a test of that rule from 90% to 60%. With four seeds, the same diode got 2 to 58%.

## The rules now

- **A run of files measures the diode only if their waits changed.** If the last waited as long as the first, the sender set the pace.
- **A round without a measure, in which waits stay the same, renews the pick-up and raises the rate:** by 1%, and then by twice as much each time. If waits grow instead, that round is the measure.
- **Smaller files never lower the rate.** If they carry less than larger ones did, each file costs time. They are then spaced by up to twice that time, at the rate that the larger ones had.

`link_pacing folder` gives the share of what the diode can take, where `link.share` allows 90%, and the p99 of lag. Figures before are of one to four seeds, and those after of one.

| The diode | Before | After |
|---|---|---|
| wants an age of 1.5, 3, 10 or 60 s, and looks all the time or every 100 ms | 9 to 27% of what the plan wanted, on real processes | 90%; the age and 0.2 s |
| the same, and looks every 500 ms or 5 s | | 89 to 91%, but 76% for 3 s and 500 ms |
| wants 10 s, and carries 400 Mbit/s of a declared gigabit | | 88%; 21 s |
| scans every 1.5 s, and takes 4 files a second | 2 to 58%; 6.5 s | 90%; 2.2 s |
| every 2 s, 4 files | 34 to 88% | 90%; 2.5 s |
| every 1.5 s, 2 files | 67% | 85% |
| every 2 s, 2 files | 50% | 73% |
| every 3 s, 2 files | 62% | 90% |
| every 5 s, 2 files | 22%; 40 s | 89%; 5.9 s |

## What lost

- **Subtract the least wait from all waits,** as protocols that pace by delay do. A poller that is 92% full has a least wait of 92% of its scan, so it would have lost the measure that its visits give. Not built.
- **Believe a short run whose files had waited long before it began.** A diode that looks every 100 ms makes such runs at the pace of writing, and got 33%.
- **No limit until the first measure.** A poller of a tenth of the declared rate then got a queue of 20 s. The rate that was found before now holds until then.

## Still short

A diode that takes two files a second and scans every two has visits of two or three files, which seldom give a measure. One that delays and is also short of files or bytes is found by overloading it, which doubles the lag for a round.
