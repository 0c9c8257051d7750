# A drained node had the only copy in its cache

**Found by** an independent test of the core. A chain was halted and its replicas were at `office.held_max`, so later spans waited on the node that takes the diode's files. The plant was lost.
That node was drained, showed `drained`, and was erased as the manual says. About 113,000 of 188,000 samples were gone.

**Cause.** `drained` asked only about the node's former replicas.

**Fix.** A node that has given up its chains raises `drain_waits`, and shows as `draining`, while it has rows in its cache that the replicas lack, deferred uploads, or files of a newer release.
A span that only passes through does not count, so the state is steady while a diode still delivers there. Unsolved packets do not count either: they go to the node that solves the chain next.

**What failed on the way.** With only that, the script still lost data in one run of two. Other nodes showed `drained` for a moment, from a report that the node had made before it learnt of its retirement. So its report must now be of the current directory. An independent test then saw `drained` for a moment after each restart, so its reports of the first 3 s do not count either.

Another independent test saw it on a disk that took 5 s to list. So the node also raises `drain_waits` until it has listed its cache: `DrainingALandingNode.NorIfItRestartsOnASlowDisk`. A listing that failed still counted as empty, in five places. All of them now go through one watch, and the node is not `drained` until it has started again and listed them: `NorIfItCannotListAFolderOfItsCache`.

The same spans were lost with a disk that was replaced, unless the operator had read a metric first. Each node now reports what only it has, `weir status` shows that, and `weir upgrade wait --disk` waits for it. A disk that dies still takes them along, and they must come from the plant again. To end that, they need a second copy.

**Cost.** Such a node stays until the gap is filled, or the replicas have room.

**Tests.** `DrainingALandingNode.*`.
