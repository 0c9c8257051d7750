# On a small link, an outage never healed and the chain never halted

**Found by** an independent test of the link: 14 Mbit/s of live data on 32, and a blind outage of 50 s. The chain stayed `repairing`, no sealed packet left the plant,
and the stated catch-up grew with the square of the time, which put off `gap_overdue` for ever.

**Cause.** `share_out` gave live data, an echo and the hiccup carousel more than the whole link, and the loader spent on those first. Besides, an overlay that needs more
than about a third of its packets for new spans has no window in which it turns twice.

**Fix.** The shares now sum to the link, in the order of docs/internals/link.md. The window has a bound. Where two turns do not fit in it, a last pass sends each span once more after
`budget.outage`, which needs room for only one copy. Where that has no room either, the plant raises `link_too_small`, and the office halts with a code. The office also caps the
catch-up that it believes, for plants of 0.2.0.

Sending alone cannot heal a link under twice the live data, since any span may have been lost and so must go twice. Only a code across spans could, and diode files have none.

**What failed on the way.** The last pass first went before the first flights, which healed outages from 2.7 times the live data. But at 0.2% loss each lost file then waited for its
last pass, so the chain was always a whole window behind. First flights now go first, unless the budget expects less than one loss in a window.

In virtual time, with data that does not compress, 0.2% loss, and the longest outage of a budget of 20 minutes and 2:

| The link, in multiples of the live data | 2.7 | 3.5 | 4.3 | 7 | 10 | 14 | 20 |
|---|---|---|---|---|---|---|---|
| `weir plan`, seconds | too small | too small | 1,680 | 1,680 | 1,413 | 574 | 290 |
| The plant states | `link_too_small` | `link_too_small` | 1,680 | 1,680 | 1,620 | 665 | 303 |
| It took | a resend | a resend | 1,475 | 1,536 | 1,187 | 467 | 284 |

The ladder has since taken the last pass's place ([why](second-outage-covered-the-last-pass.md)).

**Cost.** A small link has fewer echoes, so a lost file may hold the chain up for two minutes.

**Tests.** `SmallLink.TheLongestOutageHealsAsStatedOrThePlantSaysSoAndTheCodeWorks`, at eight sizes; `Ladder*`; `LinkAlarms.AGapOnALinkThatIsTooSmallHaltsWithACodeThatWorks`.
