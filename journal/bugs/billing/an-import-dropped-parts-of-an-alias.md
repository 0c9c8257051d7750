# An import dropped parts of an alias

**Found by** an independent test of an earlier fix. A file without `alias_until` was accepted, and a past mean went from 50 to 0.

**Cause.** The merge that finds lost declarations took an alias as one piece.

**Fix.** Aliases of the same name are merged part by part.

**Test.** `test_an_import_removes_no_part_of_an_alias_unasked`.
