# A backup deleted files that had waited behind a gap

An independent test of the operator's tools found it.

**How it showed.** A gap was given up, and a rule then erased the rows that had waited behind it. The next backup went from 10,160 rows
to 162, with no `--prune`.

**Cause.** Held files that the store no longer had in that era counted as strays, and were removed.

**Fix.** A stray is removed only if a later era of the store has every row of it, and only after that era is written. Any other goes to
`earlier/`, as a store that has given up all before it. Files there are second names where the volume allows, so they take no room.

The same reading showed two more holes. A large file was removed before the smaller ones that replace it had been copied, and a small
file that the rule had left whole was not copied at all. The large file now goes last, and all its parts are copied.

**Cost.** Held files of a dismissed clone are kept until `--prune`.

**Tests.** `AsideTest.HeldFiles*`.
