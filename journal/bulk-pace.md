# Old samples wait for the link

## The problem

The office shows a history in order. A collector that emptied four hours of buffer at a site of 2 Mbit/s put live data 190 s behind, and twelve hours put it over 750 s behind.

## How a writer is made to wait

| | |
|---|---|
| 503 at once | Telegraf then pauses until its next flush, by default 10 s, and the link stands idle |
| **Keep the request waiting for up to 3 s, and then 503** | chosen. A writer that sends one request after another is never refused, and several take turns |
| A second chain for old samples | It gives up the one order of a source |

`weir collect` sends live and old lines on one connection, so it asks not to be kept waiting.

Each node applies every span, so all three keep the same account of what the link owes, and need no messages but the leader's measured rate. No backlog forms, so no span crosses a second time as part of one.
"Old" is a minute. With the hour that the disks go by, the last hour of a buffer would still have come at once: 32 s of that link.

## How much of the link

1,000 live samples/s on 2 Mbit/s, beside an endless back-fill, for 190 s. The lossy diode drops five files in a row once a minute, which is three times the default budget. One run each, with real processes.

| Share allowed | Diode | Stored, of the link | Live lag p50 | p99 |
|---|---|---|---|---|
| 85% | clean | 80% | 0.2 s | 0.9 s |
| 85% | lossy | 80% | 71 s | 164 s |
| 40% | clean | 37% | 0.2 s | 0.4 s |
| 40% | lossy | 37% | 10 s | 88 s |
| 28% | lossy | 26% | 0.2 s | 43 s |
| 20% | lossy | 18% | 0.2 s | 4.4 s |

The aim was 80% of the spare rate with a p99 under 5 s. Both hold only where no file is lost: a lost file stops the chain until it comes again, and a full link has no room to repeat it.
The first guess was that 40% would do, with one echo for each span. But the sealed copy of each span takes its room first. At 20% the link is 86% full.
With the final defaults, 85% on the clean diode, 20% on the clean one and 20% on the lossy one gave a p99 of 0.9, 0.4 and 4.4 s.
So the share is 85% where `budget.loss` is 0, and otherwise 20%. At 85% the plant raises `link_too_small` meanwhile, which is true.

## No collector may starve

Every sample of a collector that is behind, or whose clock is slow, is old. If its own rate were above the share it would never catch up, and its buffer would overflow.
So the share is at least 1.5 times the mean rate of the plant's history. A back-fill that makes up most of a young plant's history therefore speeds up within hours, towards 85%.
Old samples also get a tenth of the share when live ones take it all, and are not paced while the diode is stalled.

## Not done

A request is saved whole, so one of 30 MB still holds a small link for its own length. Telegraf itself was not run.
