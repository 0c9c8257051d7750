# Replicas differed on which history was the rival

**Found by** the simulator, in about one run in 6,000, and in one in 600 of those with a clone.

**Symptom.** After a `dismiss-fork`, `new-lineage` named no risk and left out the end of the old history. Or the chain halted with a code that the plant could not serve.

**Cause.** Two histories had parted inside a gap, where the store cannot tell them apart. Each replica then takes the one that it heard first for the chain's own, and they need not agree.

- A dismissal set aside what any replica called the rival, and so could set aside both. It told no replica which one was kept.
- An epoch that both histories share cannot be set aside while the store lacks some of it. So the dismissed plant's files were kept and taken in, and its spans filled the gap.
- When the store had thus taken the other side, a replica went on calling the chain's own history the rival, and the ruling followed a plant that had stopped.
- How far the other history went was taken from its last file, which may be a delayed one, and only from replicas that had heard the rival since the last ruling.

**Fix.** A dismissal records the history that it keeps, which is that of most replicas (`lineage/dismissal.h`). A replica that had taken the other gives up what it holds behind the gap. That is a named risk.
A file is known for the dismissed plant's if it goes on in an epoch that the kept history had left by then. Replicas note how far each history was heard, and change sides with their store. If only a replica that has strayed says that the chain is forked, a ruling for the history that was kept names the risk `same-history`.

A span of the dismissed history can still be held, as when a peer fetched it before the fork was found. If it lies beyond the plant's head although the plant's log time has passed it, it cannot be the plant's.
The chain is then forked, and `dismiss-fork --accept held-data` ends that. Deleting the span unasked was not chosen: it may be the only copy of a history that a resumed plant has replaced.

A node that was joining the chain could have applied the other history. No read compares it with its peers, so it forked the chain again after each dismissal. It now empties itself at the dismissal, and copies the chain again. The first form of this missed a node that was down at the dismissal, as an independent test showed. So it also checks on opening its copy.

Letting the replicas agree before the ruling was considered. With one of them down, two that differ have no majority, and a ruling would wait for ever.

**Cost.** A source's record in the directory gains a field, within the third format. The reports of a forked chain are up to 9 kB larger.

**Tests.** `dismissal_test.cc`. The seeds that showed it pass, and so do 6,000 new ones with a second history.
