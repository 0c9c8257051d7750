# The cold tier

**Problem.** Three replicas kept every row, so disks and the time to replace a node grew with the history.

**Choice.** A file that goes cold leaves a stub under its own name. Copying, repair, backup and expiry then treat it as any file, and a start needs nothing from the store.

| Option | Why not |
|---|---|
| The directory's log lists the cold files | 8,000 entries a year for each chain, in a record that every node holds whole. Replicas need not agree on what is cold |
| One replica uploads, and the others take its word | One bad upload would cost all three copies. Each reads the object back before it gives up its own |
| Keys by range alone | Two contents could meet under one key. With the content's fingerprint in it, no write needs a condition, and a shared folder does as well as a bucket |
| The confirmation is a setting | It would outlive a change of store. It is a marker in the store itself |
| A restored office takes over the old one's objects | A rehearsal would delete the real office's data. Each writes under its own name, and leaves a claim on what it needs of another's |
| A library for S3 | A few requests and one signature are all that is needed, and the simulator must be able to stand in for the store |
| A cache on disk | More state to damage and to size. Reading ahead hides most of a request's delay |

**The price.** A stub takes an inode and a block on each replica. Replicas that compacted differently upload different files. Nothing comes back from the store for good.

## Copying stubs

Each stub took two syncs and four hand-overs between threads, one stub at a time: 28 s for a year of one chain, on a busy machine. Now 64 are under way at once, 16 threads sync them,
and they share the folder's sync. On a busy machine a stub went from 5.8 to 1.9 ms, with the hot files counted in. On a quiet one, an emptied node had a year's 8,219 in 2.3 s and 4.5 CPU-s
(`bench/aged.py --cold --years 1`, one run). Seven chains of ten years extrapolate to at most 160 s, and the hot files come on top.

The time still grows with the history. One file for many stubs would end that, but backup, repair and expiry could no longer treat a stub as any other file. We did not build it.
