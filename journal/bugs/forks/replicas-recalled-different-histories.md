# Replicas recalled different histories

**Found by** a developer, who restored an office with two gaps and a plant from inside one. In one run of two on real processes, `new-lineage` advised `dismiss-fork`, which was refused without `--accept held-data`.
A sweep of such stories in the simulated office showed two faults that can lead there.

**Causes.** The [recalled history](replicas-forgot-which-history-was-the-chains.md) begins with a stand-in epoch at the run of held spans that refused the plant.

- Replicas that were refused by different runs put it in different places, and so contradicted each other. A third then believed neither, and kept the rival for the chain's own.
- The refused range could also touch a run of the rival's own spans, held since the opening. That run was then recalled as the old history, and the refusals went in a circle.

**Fix.** Two histories with a stand-in epoch do not contradict each other. A run that was held on opening is preferred to any other. It costs nothing.
Of 480 simulated stories, none now splits the replicas or goes in a circle.

**Tests.** `HistoryRecallTest`.
