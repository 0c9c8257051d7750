# `series` listed names from beyond a gap

**Found by** an independent check of a record. After a restored plant's lineage break, a series that was first written behind a gap was listed, though no query could see its write.
If a ruling then deleted the held data, the name stayed until the replicas restarted, so `trend` as of one mark lost an empty row.

**Cause.** A lineage that begins in mid-history may lack registrations, so it presumes the names that held spans give. They went into the catalog, and after a break readers list all of that.

**Fix.** No name is presumed for a series that is registered after the applied position. It comes with the span that registers it.

**Second fix.** Until a lineage has applied its first span, it does not know how many series it began with, so a gap that began just at the break still showed names.
Until then presumed names wait in a catalog of their own. The first span says which of them are older than the break, and the rest are dropped.
While reads stop at a gap before a break, they leave out the names at the catalog's end that only later lineages have.

**Left.** No row or value is wrong in either case.

- If such an earlier gap is filled only in part, and that part registers a series, the later lineages' names lie before it, and are listed until the gap closes. A reader's series are a prefix of the catalog.
- A series that was registered in a gap that was given up gets its name with its next sample. A mark counts series as the plant did, so one from between the two gains that series' empty rows.
  Telling would take the position of each series' first sample after the break, which no file or ledger keeps.

**Cost.** The names in a lineage's first held files are copied once more.

**Tests.** `NamesTest.AfterABreakASeriesFromBeyondAGap*`, `SoIsOneFromBeyondAGap*`, `ASeriesFromASkippedGapKeepsItsName*`, and `NamesTest.KnownBug*`.

What is left open here, and its expected failures, were settled [later](../../where-a-series-first-showed.md).
