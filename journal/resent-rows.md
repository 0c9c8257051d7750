# Samples that are sent again, and many deletes

## Resent samples: quick to read, but still stored

500 meters sent their last 30 days again on each of 60 nights. The aim was 1.3 times the bytes and the time of sending each day once.

| | Sent once | Sent again, before | Now |
|---|---|---|---|
| Bytes a sample | 1.12 | 24.4 | **24.4** |
| Count and sum of all, s | 0.19 to 0.20 | 2.2 to 2.5 | 0.18 to 0.21 |
| A month's bill | 0.22 to 0.31 | 2.6 to 4.0 | 0.24 to 0.51 |
| A month's daily trend | 0.10 to 0.12 | 4.1 to 4.9 | **0.9 to 1.1** |
| `corrections`, which is empty | 0.12 | 2.1 | **0.50** |

These are three queries each, on a busy machine. The time went into the heap, which handed over each copy of each row by itself.
A scan now compares the times of two overlapping runs, and passes over as much of the earlier as the later repeats. The first pass of `corrections` does so where the values are equal too.

**The bytes are not met.** Neither copy of a sample can simply go:

| Drop | What changes |
|---|---|
| the later copy | Retention goes by the last write, so the sample would expire early. `changes` would lack the write. After a delete between the two, the later one is no repeat |
| the earlier copy | A mark between the two would lose the sample |
| only the later copy's value | Times and positions would still have to fit in 0.015 bytes a row. A file would depend on earlier ones, which expire first, go cold first, and may be set aside in a backup |

Keeping each sample once with the positions of all its writes needs files that are cut by sample time. Copying, repair, backups, the cold store and forks all take a file for a range of positions with one row checksum.
So that is a second kind of store, and not a second kind of compaction. I did not begin it.

## Deletes

Each span with a note copied all earlier deletions, each with its list of series, and each snapshot kept its copy alive.
The notes are now a list that grows in place behind the snapshots' views, and equal lists of series are kept once.

| 800 deletes of 40,000 series | Before | Now |
|---|---|---|
| A delete, ms, by the hundred | 39, rising to 70 | 44 to 69, with no trend |
| Peak of a plant node, MB | 814 to 1,004 | 332 to 499 |
| Peak of an office node, MB | 1,027 to 1,881 | 135 to 263 |

The ledger still lists each expired deletion's series in full, and is written anew at each expiry. Ranges of ids would mend that, but change its format.
