# On a small link, outages healed late or not at all

**Found by** an independent test of the link's fixes. On a link of six times the live data, two outages within the budget left a gap for good, which release 0.2.0 had healed.
A short outage also took a whole window to heal.

**Cause.** Where the overlay could not turn, each span had one last pass as it left the window. That is one chance, and a late one. A second pass a window later was tried first. It cost another
copy of the data, so it helped only from seven times the live data, and left the overlay nothing for short outages.

## The bound

Let the link carry C times the live data. The sender does not see outages, so it sends the same whatever happens.

- **One outage.** If any outage of length B must heal within T of its end, the T that follow it must bring what was written in B and in T. So C is at least 1 + B / T. Codes that reach this exist
  (Martinian and Sundberg's burst codes): XOR spans that lie B apart. Any link above the live rate will do, if T may be long enough.
- **Several outages.** Two that follow each other closely are one of twice the length. So no link heals every series of outages within the budget, unless the plant keeps repeating everything for ever, and the link
  is up for over 1 / C of the time. Release 0.2.0 did the former on small links: its window grew without bound, and so did its catch-up and the plant's disk.
  In full: let the plant send nothing about a sample once it is W old, and let the link be up for a time u between outages of B. Over a long series it carries C u / (B + u) times the live data, so it must fall behind
  if u < B / (C - 1), and what is then W old is gone. At 4.3 times, with 8 hours, that is a link that returns for under 2.4 hours at a time. A further rung would move the count of such outages that heal from two to three, and no more.
- **Weir's format.** An office can cancel only a file whose bytes it has. Live spans and the sealed span are different bytes, so the sealed one must cross too before it can ride in a code. That makes
  2 + B / T, and with parity, labels and `link.share` about 2.6 + 1.4 B / T. Going lower needs a code over live spans, which each replica would have to keep for days. That is a new format, and was not built.

## Fix

The ladder takes the place of both passes. It sends each span at up to eight ages, XORed into one stream, which costs one copy. That is the bound for T = B at every length at once,
within the rungs' ratio of 2.5. With every other span on each rung it costs half a copy, for T = 2 B. A third of a copy would gain only 0.2 times the live data, for another day's wait.

Seconds until current, in virtual time, with a budget of 2 minutes and 16 s, 0.2% loss, and one phase each. The plant has run for 16 minutes. "Two" is 100 s down, 70 s up and 80 s down. A dash is over 900 s.

| Times the live data | 15 s | 50 s | 120 s | Two | 0.2.0: 15 s | 50 s | 120 s | Two |
|---|---|---|---|---|---|---|---|---|
| 3.6 | 60 | 163 | 284 | - | 148 | 157 | 176 | - |
| 4.5 | 21 | 55 | 138 | 259 | 21 | 825 | - | - |
| 7 | 18 | 50 | 116 | 242 | 68 | 56 | - | 326 |
| 10 | 17 | 36 | 55 | 48 | 165 | 231 | 191 | 340 |
| 14 | 20 | 22 | 76 | 68 | 9 | 12 | 46 | 40 |

Release 0.2.0's figures depend on where its one slow carousel happens to stand. With a plant of two minutes' age it took 34, 588 and over 900 s at 3.6 times, where the ladder takes 14, 140 and 328.
At 14 times there is no ladder. There the overlay is slower than in 0.2.0, since last chances take a share of it (full-link-that-keeps-failing-halts.md).

**What failed on the way.** The rate of new shards ripples with each seal, so a link just under the limit seemed large enough half of the time, and raised no alarm. And a new leader began with a live rate of zero, and
chose a form that its link had no room for. The ladder also slowed the overlay enough to stay needed for ever after one slow spell, so the need is judged by the overlay alone.

**Cost.** Plant and office keep three windows of files on such a link. Labels add up to a sixth to the ladder's packets. Below about six times the live data, echoes still have little room.

**Still open.** Under 3.3 times the live data an outage needs a resend, and under 4.3 times so may a second one. Under 14 times so may a third, if each comes before the stated catch-up of the one before is over.

**Tests.** `LadderTest.*`, of which four are expected to fail, and `SmallLink.*`.
