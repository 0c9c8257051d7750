# A late old history passed for the new one

**Found by** an independent test of the core. The old plant's last files arrived while the restored plant's diode was down. `new-lineage` followed them, and undid the restored plant's corrections with no conflict listed.

**Cause.** A rival's clock may be slow, so its files were dated by their arrival. That holds only for a plant that is running.

**Fix.** A rival whose files seem older than the chain's last write is dated by their arrival only if they have kept the pace of their own log time, for longer than it has been silent since. Otherwise its own clock counts, so all that it wrote is in the seam.

**What failed.** At first any rival that was heard for 2 s counted as running. A test of that fix let the files trickle in. And any rival that was silent for 10 s counted as dead, so a running plant with a slow clock lost its corrections behind a diode that delivers in batches. The ruling now waits until it can tell.

**Open.** Files that come at exactly their own pace cannot be told from those of a running plant with a slow clock. A later test showed that one stretch at that pace is enough, as when files first trickle and then come at once.
It also showed that this fix takes a running plant with a slow clock for dead after a minute behind a growing queue. The fix stays, since `conflicts` lists that loss, and did not list the former one.

**Cost.** A ruling on such a rival waits until that has kept pace for 2 s, or has been silent for 30 s. If its clock is slow and it has fallen silent, its writes lose to the old history's, and `conflicts` lists them.

**Test.** `order_of_histories_test.cc`, which also keeps the open cases in view.
