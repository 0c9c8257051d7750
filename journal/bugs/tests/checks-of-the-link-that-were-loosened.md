# Three checks of the link had been loosened

**Found by** reading the history. Each had been changed after it failed.

| Check | Had become | Now |
|---|---|---|
| The simulator's one whole turn, at 2% loss | no loss | at 2% again. A turn has some 25 files, so one that happens to lose more than the budget's tenth is excused from being whole |
| Its 60 s to heal a narrow link after a resend | three minutes | 60 s again |
| A link that is down a tenth of each turn heals in 16 turns | a quarter, in 32 | both. The worst of three phases took 15.0 and 30.3 turns |

**What then failed.** One seed in 3,000: the office took over 60 s after resends. A gap's code changes as pieces of it arrive, and an operator who passed on each code queued the same spans up to 16 times.
Each pass takes at least 4 s. Each repeat also quartered the rate, down to less than the files' own heads.

Another in 6,000 kept a slow diode's ceiling through the whole resend.

**Fix.** A resend lifts that ceiling, as a backlog does. A request widens the waiting passes that it overlaps. The least rate counts the heads.

**Still seen.** One seed in 7,000 has a write that takes over 10 s to show. The sender was holding a slow diode's ceiling, which lasts two minutes, and said so. A lost file then waited for a slow first flight. That is [mended](../link/lost-file-waited-after-a-slow-spell.md).

**Cost.** None.

**Test.** `BadDiode.ResendsOfRangesThatOverlapShareTheirPasses`, and the simulator.
