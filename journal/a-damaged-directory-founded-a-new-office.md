# A damaged directory founded a new office

**Found by:** An independent test of the fix for an unread directory. It is open.

**Symptom:** An office of one grows to three while its `directory` file has wrong bytes. The three found a new office with no override, and the file is overwritten. The audit and the rulings are lost, and
a chain that has had a lineage break stays unreadable, with no alarm that names the cause. Without growth, the same damage heals.

**Cause, by reading:** `DirectoryCopy::open` stands aside only for a failed read. A file that fails its checksum loads as the settings' seed, for peers to fill in, and these have nothing.

**Test:** `KnownBug.AGrowingOfficeWithADamagedDirectoryIsFoundedAnew`.
