# An override overwrote an unread directory

**Found by** an independent test of the operator's tools.

**Symptom.** An office of one grows to three, while its first node has a bad sector in `directory`. The office waits, and the operator runs `weir override` on the two new nodes. The first node then overwrites
the file, which was the only copy, even if it could have been read later. What commands had recorded is lost: enrolled sources, tokens, rulings and the office's audit. The samples' files stay on disk.
A chain that has had a lineage break stays gated on every replica; one without a break opens. With no override, the office answers again once the file can be read.

**Cause.** A node that cannot read the file stands aside with the directory from its settings, so nothing tells the new nodes that an office exists. The override lets them found one.
`DirectoryCopy::mend_unread` takes that majority's directory for its own lost one, and saves it over the file. The store then has a break that the directory lacks, so its replica never opens, and the others wait for it.

**Fix.** A node reports that it cannot read its directory. While such a node is heard, one that has no directory refuses the override, and says what it would lose.
An override while that node is stopped still founds an office, as it does for any node that is down.

**Test.** `Kinship.NoOverrideFoundsAnOfficeInPlaceOfAnUnreadOne`. Before the fix, it failed on the gated chain, and on a source that the file no longer had.
