# A ruling beside release 0.4.0 left out a third history

**Found by** an independent test of the fixes, which upgraded an office during a run. A plant was restored twice, `new-lineage` named no risk, and about 40 saved writes were only in `spans_left_out`.

**Cause.** At that ruling, no node had been upgraded yet. But a half upgraded office had the same fault. Release 0.4.0 does not look for a third history. As a replica it reports none, and as the directory's leader it ignores what upgraded replicas report.

**Fix.** An upgraded node that takes or runs the command checks it first. It names the risk if the leader would not, and refuses if no upgraded replica has compared the histories.

**What is left.** A command that only nodes of 0.4.0 handle goes as in that release. Its spans are kept, and `admit` shows them after the upgrade.

**Test.** `old_release_test.cc`.
