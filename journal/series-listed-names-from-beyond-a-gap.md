# `series` listed names from beyond a gap

**Found by** an independent check of a record. After a restored plant's lineage break, a series that was first written behind a gap was listed, though no query could see its write.
If a ruling then deleted the held data, the name stayed until the replicas restarted, so `trend` as of one mark lost an empty row.

**Cause.** A lineage that begins in mid-history may lack registrations, so it presumes the names that held spans give. They went into the catalog, and after a break readers list all of that.

**Fix.** No name is presumed for a series that is registered after the applied position. It comes with the span that registers it.

**Left.** Until the lineage has applied its first span, it does not know how many series it began with. So names from beyond a gap that begins just at the break are still listed. No row or value is wrong.
Presumed names would need a catalog of their own, which has not been tried.

**Cost.** None.

**Tests.** `NamesTest.AfterABreakASeriesFromBeyondAGap*`, and `NamesTest.KnownBug*`.
