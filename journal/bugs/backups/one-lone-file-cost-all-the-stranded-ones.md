# One lone file cost all the stranded ones

**Found by** an independent test of the last change to [stranded files](../plant/one-failed-read-destroyed-the-last-copies.md).

**Symptom.** On three equal disks, a node came back with 12 MiB that no other node and no office had. All of it went within 12 s, and an export brought the office to position 76 of 377.

**Cause.** Stranded files went first whenever the store's oldest file was a last copy. Nodes drop files in batches, as their logs swell, so on equal disks that is often so for a few seconds.
The file then stayed the oldest until every stranded one had gone, and went itself just after.

**Fix.** The choice no longer rests on the moment. A store has no holes, so a full node can add to its peers' history either its stranded files, or as much as its extra room holds. It takes whichever is more.
Nodes report their capacity for that, as free space, files and log together, which does not swing. Dropping stranded files cannot tip the choice towards dropping more on equal disks, since the extra room stays nil.

**What failed.** Weighing the lone files against the stranded ones, which had lost newer files on a larger disk.
Comparing only with peers that are up: a second test stopped the one other large node, and all stranded files went. A peer now counts as it last reported, and one that has not reported counts as large.

**Rejected.** Always dropping copies before any last copy: on a larger disk those copies are the next last copies, so that loses the same files. Comparing the disks' sizes, which misses what other programs take.

**Cost.** A node whose extra room is less than its stranded files does not use that room for newer history, until they expire or are removed. The plant cannot know which the office lacks.
Plant reports have one more field, and a node that has dropped files sizes up its log twice a second.

**Test.** `StrandedOnEqualDisks.TheyOutlastTheOnlyPeerThatHasAsMuchRoom` and `Seeds/StrandedOnAnyDisk.*`. The second replaces two tests in which a small node gave up its stranded files beside peers with vast disks.
