# The rows of a retired source never expire

**Found by** an independent reading of the manual. They also never go to the cold store. **This is open.**

**Cause.** A row's age is the time that its plant has run since, and a retired plant runs no more.

**What was weighed.** Counting the office's wall time since the retirement would let one wrong clock erase a history. It would also erase, at an upgrade and unasked, what 0.4.0 promised to keep. A safe fix is a confirmed command that adds a stated age through the directory. That was not built.

**Test.** `test_the_rows_of_a_retired_source_expire`, which is expected to fail.
