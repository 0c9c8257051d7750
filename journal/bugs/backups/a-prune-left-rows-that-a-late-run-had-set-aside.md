# A prune left the expired rows that a late run had set aside

**Found by** the project's own tests, in one of three full runs on a busy machine.

**Cause.** If the office has erased what follows a backup's files, a plain run moves those to `earlier/`. A prune left all of `earlier/` alone. So it forgot the rows only if the run before it had come in time.
A delay of three seconds before that run brought it about.

**Fix.** A run notes in a folder that it sets aside whether a prune would have kept nothing of it: all its spans lie under the store's floors, and it has no stray, damaged or pooled file. A later prune without a fault removes such folders.

**Cost.** None. Folders that also have unexpired rows, and those that earlier releases made, still stay until a person removes them.

**Test.** `test_a_backup_keeps_what_retention_erases_until_it_is_pruned[late]`.
