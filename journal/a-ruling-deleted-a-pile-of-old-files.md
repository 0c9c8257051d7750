# A ruling deleted a pile of old files

**Found by** an independent test of the link. Files piled up in a landing folder while the office was down, and the plant was then restored.
The pile waited for the ruling, and `new-lineage` deleted it unread with no risk named: 548 of 602 saved samples.

**Cause.** The ruling looked only at what the replicas held.

**Fix.** Each node reports how far the waiting files of each epoch go. If the ruling would retire one that goes beyond the chain, it is refused as
`held-data`, and says to dismiss the fork first, which takes the pile in.

**What is left.** A plant that was resumed with its memory shares its epoch with the pile, so the two cannot be told apart. A node that is down reports nothing.
A pile too small to count as a backlog is taken as live files, which a forked chain drops.

**Test.** `Pile.OfTheOldHistoryIsNamedByARulingAndCanBeKept`.
