# A late old history passed for the new one

**Found by** an independent test of the core. The old plant's last files arrived while the restored plant's diode was down. `new-lineage` followed them, and undid the restored plant's corrections with no conflict listed.

**Cause.** A rival's clock may be slow, so its files were dated by their arrival. That holds only for a plant that is running.

**Fix.** A rival whose files seem older than the chain's last write is dated by their arrival only if they have kept the pace of their own log time, for longer than it has been silent since. Otherwise its own clock counts, so all that it wrote is in the seam.

**What failed.** At first any rival that was heard for 2 s counted as running. A test of that fix let the files trickle in. And any rival that was silent for 10 s counted as dead, so a running plant with a slow clock lost its corrections behind a diode that delivers in batches. The ruling now waits until it can tell.

**Files at their own pace** cannot be told from those of a plant that was reverted with its memory and runs with the snapshot's clock: the same bytes come at the same moments. So the office no longer guesses. Such files can be late only if the history that it shows is itself a restored one, whose log time has stood still since the parting, or whose clock is slow. A test of this fix showed that a rebuilt one counts too. Then the ruling names the risk `late-files`. Late files end, and the ruling then needs no acceptance.
Putting such a rival into the seam instead was rejected. A reverted plant would lose its corrections whenever it had been switched off since the snapshot.

**A slow clock that is behind the parting** dates nothing. Such a rival was taken for an old one once it fell silent, or after a minute behind a growing queue. It is now dated by its files' arrival, unless they came faster than they were written.

**No fix is possible** for a clock that is slow by less than the age of the backup, if its plant has fallen silent or its files do not keep pace. A copy that really ran beside the old plant, with a right clock and files that were held up, sends the same. Either guess is wrong for one of the two. The office takes the one whose error `conflicts` lists.

**Cost.** A ruling on such a rival waits until that has kept pace for 2 s, or has been silent for 30 s. A plant with a slow clock needs `--accept late-files` if it had been stopped for over 5 s since its backup, or was rebuilt.

**Since then** [the operator declares the order](../../declared-order.md), and these rules are gone. `order_of_histories_test.cc` keeps their cases.
