# What a plant does and tells with nobody there

## Past elections

Each file listed the last 256 epochs, at 34 bytes each: half of a link of 2 Mbit/s. The office's rules for forks read that list in many places, and already allow for its being cut.

| | |
|---|---|
| The whole list in one file of many | The office takes a change of the list for an election |
| Fewer files | The gauge of the diode takes that for a slow diode |
| **A shorter list on a small link** | chosen |

Old epochs get 2% of the link, and those within three outage budgets of the last election 10%. At least 16 are listed, and from about 50 Mbit/s all 256.
After 300 elections in two minutes, an idle plant's files take 15.5% of 2 Mbit/s. The price is that a restored plant which holds more elections than fit, before the office hears of it, has its parting found by landmarks alone.

## Inodes

A disk with bytes and no inodes dropped no file. Counting inodes beside bytes would have doubled every rule about room, in plants, gateways and offices.
So the file system reports fewer free bytes as the last inodes go: each counts for a 64th of the reserve. For each inode that it lacks, a plant may then drop up to 16 MiB of files that the link has finished with.

## Each node's facts

Release, disk, the end of its certificate and its refused logins take about 35 bytes a node. They go in each file's head with the plant's health, which is 0.6% of 2 Mbit/s.
As samples they would have been kept for years, and been missing just when the chain has a gap. There is no SQL table of them; `weir status --sites` and the metrics have them.

## Collectors

`weir collect` already wrote its state as samples. The plant's leader now watches those rows as it applies them, and raises alarms that cross with its own. So the office needed no change, and the state passes through the spool like any line.
The expected collectors are in a register, so one that a power cut has killed is still missed. The values of a silent collector's points end only by their `hold`.
