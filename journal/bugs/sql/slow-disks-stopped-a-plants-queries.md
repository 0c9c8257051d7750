# Slow disks stopped a plant's queries

- **Found by:** An independent test of [a fix](../trends/slow-plant-clock-hides-latest.md#a-slow-one-of-two). No release had it.
- **Showed as:** With 1.5 s for each sync, every query at a plant got 503, while writes went on.
- **Cause:** A query waits only a few seconds for its snapshot. It read, read again if any later time had been noted meanwhile, and then noted its own time: up to three rounds of the log.
- **Fix:** The note goes into the log together with the read. A node reads again only if its time has jumped, or if it has just two clocks and they differ.
  Such a note can cover a later one that its node had yet to hear of. So each node keeps the latest, and a query puts it back before it is answered.
- **Cost:** A node that has just started, or has two clocks that differ, can still need a second round. On such disks, that try gets 503.
- **Test:** `CompleteThrough.TakesOneRoundOfTheLogHoweverSlowThatIs`.
