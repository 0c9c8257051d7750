# One bad sector kept a node from starting

**Found by:** Independent tests of the plant and the office. A file that gave EIO ended a plant node at every start, and failed an office replica for good.

**Cause:** Recovery set aside only files that failed their checksums.

**Fix:** EIO on a read is marked as a bad sector (`base/damage.h`). Recovery treats it as damage in span files, the ledger, the journal, a plant's checkpoint and the small files that a peer can supply. A span file stays in place until a copy replaces it.
The replicated log is cut only after ten failed tries, since a cut makes the node the one with an old disk. A lack of descriptors or rights is no damage.

**Cost:** None.

**Test:** `Files/BadSector.*`, `BadSector.InAnOfficesFileIsMendedFromAPeerAndTheFileKeptUntilThen`.
