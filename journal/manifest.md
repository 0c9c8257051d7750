# A start that reads one file

**Problem.** A start opened every span file, and kept its list of 1,577 index pages: 81 kB a file. Seven chains of ten years would have taken 47 GB.

**Choice.** An open file keeps one entry for each 128 pages, a chapter, and reads a chapter when it is needed, through a cache of 64 MiB. A manifest holds those outlines.
It is only a cache: the folder's listing still says which files there are.

| Option | Why not |
|---|---|
| Keep only the header, and cache whole lists of pages | A year's query would read 500 MB of trailers, and no cache could hold them. One device with a clock at 1970 widens every header, so each query would do so. A chapter is 5 kB, and has times of its own |
| Put chapters into the span format | Files of earlier releases need them too. The entries lie in a row in the trailer, so any reader can cut them |
| A manifest that is the state, as in LevelDB | Each install would need a second sync. Backups, the pool and repairs all rely on a folder being its files |
| Append to it | Writing 74 MB anew every 64 files, about every third day, costs nothing beside 80 GB of data |

**Measured** with `bench/aged.py`, one node with seven chains, on a busy machine with a warm page cache. The year was run three times in turn; ten years once.

| | Start | Processor | Resident | Read | A year's averages by day |
|---|---|---|---|---|---|
| 1 year, release 0.3.0 | 9.6 to 10.6 s | 7.2 to 7.5 s | 4,748 MB | 3,592 MB in 172,785 reads | 0.33 to 0.72 s |
| 1 year | 0.7 to 0.9 s | 0.6 to 0.8 s | 215 to 220 MB | 62 MB in 169 reads | 0.48 to 0.71 s |
| 10 years | 4.0 s | 5.4 s | 1,114 MB | 519 MB in 167 reads | 0.58 s |

The files have real sizes and whole lists of pages, but only two series have real blocks. The chains are hard links to one set, which flatters 0.3.0.

**The price.** Memory still grows, by 1.8 kB a file. And a start no longer notices a damaged trailer: the first read or the scrub does.
