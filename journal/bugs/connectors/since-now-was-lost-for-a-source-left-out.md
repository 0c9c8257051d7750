# `--since now` was lost for a source that was left out

**Found by** an independent test of an earlier fix. Once the source passed the condition, all its history was printed.

**Cause.** It was never asked for its place, and so was read from its start.

**Fix.** The first mark asks every source. If that fails, those left out get an entry that says so.

**Cost.** A follower with such an entry is refused if that source later passes.

**Test.** `test_since_now_holds_for_a_source_that_passes_only_later`.
