# Where a series first showed

**Problem.** After a lineage break a snapshot's series were a prefix of the catalog. So `series` could list a name from beyond a gap, and an answer as of a mark gained
the empty rows of a series whose registration had been given up ([the earlier entry](bugs/forks/series-listed-names-from-beyond-a-gap.md)).

**Choice.** A snapshot has a count and a list of absent ids. A series shows from its registration or, if that is lost, from its first row or deletion, which is the same on every replica.
An era notes the span in which it first meets such a series, and the ledger keeps that. Only a mark that lies inside that span reads it, to find the tick.

| Option | Why not |
|---|---|
| Note the exact tick as each span arrives | After a gap every series is of this kind, so each held file would be decoded with its positions |
| Note only the span | Compaction widens it, so a mark would lose the series after a restart |
| Note nothing, and search the rows at each read | Expiry takes the rows, and each query of such a chain would pay |
| Leave names that have not shown out of the ledger | A live span may need a name that only the ledger still has |

A name that a held span merely presumes no longer enters the ledger, where a restart used to make it sure.
