# A write showed late after a slow diode has mended

**Found by** the simulator, in 0.4.0's `--story restart_in_a_turn --seed 1425544`. A write took 11 s to show, where 10 s are allowed.

**Cause.** The diode had been slow for 9 s. A second after it had mended, a write's first copy did not arrive, and the plant then went idle. The sender's rates in that run show three steps:

1. The pacer grows by half a percent a file until 40 files in a row are on time. So for 8 s it allowed under 16 kB/s, on a link of 160.
2. The plan keeps room for first flights at the rate of the recent seals, even when the plant has gone idle. That left nothing for echoes and the hiccup carousel.
3. Those then grew from zero by half of the live rate with each plan, and had under 1 kB/s three seconds later.

A staged case took up to 23 s, with a plant that wrote four times what the slow diode took. Nothing was lost.

A trial of larger files also held the planned rate down, since the plan itself offered too little data to end that trial.

**Fix.** While the planned rate has no room for one echo of each live span, six files in a row that are on time end any trial, and the pacer grows at once by 7% a file and more.
A diode that has room for echoes is probed as gently as before. The staged waits are now 4.7, 5.7 and 7.6 s, where all were over 10.

**Cost.** A diode that stays too slow for echoes has a short queue more often.

**What failed before,** on 252 staged cases. None of these brought all within 10 s, alone or together, so none was kept.

| Change | The longest wait | Otherwise |
|---|---|---|
| Let repeats of live spans grow by the rate of the seals | 23 s | Some waits fall from 11 s to 6 s |
| Keep at most twice the live rate for first flights | 24 s | Some fall by 3 s |
| Speed the pacer up after 10 files | 19 s | Three tests of limited diodes fail, and one of those diodes carries only half as much |

**Tests.** `MendedDiode.AWriteWhoseFileIsLostShowsWithinTenSeconds`.
