# One rotten file spoilt every turn of a catch-up

**Found by** damaging an office node's files during a catch-up. The chain stayed behind with `gap_overdue`. No row was lost or wrong.

**Cause.** The solver cancels the spans that it has out of each mix. When the result failed its checksum, it found the rotten span and dropped it from the cache.
But it then fetched the same file back from the same replica's window, and checked only its label. The first guess was a torn cache after a power cut. The damaged file was in fact a hard link to a stored one.

| Option | |
|---|---|
| Check the span when the solver adopts it | It would ask the same replica each time, and never get a sound copy. Not built |
| **Check it in the office node that fetches it** | Chosen. That node goes on to the next replica. If all copies are bad, the repeats bring the span |

**Cost.** Each fetched span is read once more.

**Test.** `AtTheDoor.ARottenFileOfTheWindowIsNeverFetchedAndOneSoundCopyIsEnough`.
