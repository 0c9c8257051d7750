# A planted bug survived the simulator

**Found by** the check of release 0.4.0: `forget-mixes-at-a-restart` survived 2,500 worlds of `restart_in_a_turn`, though the simulator had once found it.

**Cause.** Probably that the simulated diode held its files back before each restart, so that few mixes waited then. That was not bisected.

**Fix.** Restarts now come at any moment of a turn. One of 400 worlds then found the bug, and passed without it. That is too rare to rely on, so the bug still names its unit test.

**All planted bugs** were run at c166b5df, where one had to be fitted to its file anew. Each of the 50 was found: 47 by a simulation, and three by a unit test. Each failing seed passes without its bug.

| Rarest | First failing seed |
|---|---|
| `show-the-rows-of-a-given-up-gap` | 494 |
| `drop-what-a-ruling-leaves-out` | 408. At 0.4.0 it was under 100 |
| `install-a-file-unchecked` | 359 |

The others needed under 200. Three more were added, and found.

**Cost.** None.
