# Resolving a doubted stretch once, and cheap snapshots

## The stretch

Each read of a [doubted stretch](partings.md) looked its rows up in the earlier history, through the same
reader that was reading them. That was the only circle of includes, and every query paid for it.

Each span of the stretch now gets a copy without its overruled rows, made by a merge and stored beside the era.
A reader asks for that copy through one function, and knows only where doubted deletions rank.

| Option | Why not |
|---|---|
| Replace the span itself | Judging a later span needs the earlier ones' repeats. Peers and backups would also have to know which files are resolved |
| Hold the position back until a span is resolved | After an upgrade or a lost file all replicas would start lower, and reads would go backward. A damaged old file would stop the chain |
| Store only the kept rows, and cut the span below them | Smaller, but gives readers a second kind of piece |

So the copy is a cache. Its name is a hash of all that it depends on: the span, the parting, the retention stage,
and the era's own deletions that overlap it. A store of the first release needs no migration. A reader or the
background makes what is missing.

A first version let the stretch be compacted. Each level would have made readers wait while up to a billion rows
were resolved again, so its files are now left alone. In a store where that has happened already, the first start
resolves the large file once.

**Answers did not change.** A throwaway test made 600 seeded histories with one or two breaks, random stretches and
elections, deletions, retention and power cuts. It hashed scans, corrections, newest values and audit rows, at every
third tick and as of random positions, before and after the change. One seed differed at first, from a binary search over
a range that was not partitioned. After that fix all 600 agreed.

The logic is not shorter: the rules are the same, and the cache adds about 250 lines. Nor could the rule go that the
stretch expires with the old rows, since a new replica must still be able to resolve it.

## Snapshots

A snapshot copied the list of all files, on the loop, and a plant has 43,200 after 30 days. Snapshots now share that
list. `store_bench snapshots --minutes 43200`, one live span and one snapshot, alternately:

| | Median ms, three runs | The first after the files have changed |
|---|---|---|
| Copied | 7.2, 4.2, 5.7 | 8 to 11 |
| Shared | 0.005, 0.005, 0.004 | 9 to 13, once a seal |

Retention's hidden rows were also found by walking the files, and now take a binary search. The scrub walked them
every second, and now keeps its place. A scan still looks at each file's header, on its own thread.
