# In the fuzzers, a shelf with one span had them all

**Found by** `spool_file`, which stopped at its start because its example had no unfinished span.

**Cause.** The fuzzers make `checksum` a constant, so that changed inputs get past it. The shelf used the same function for its keys. So the other fuzzers of the solver also saw less than they should.

**Fix.** The shelf has another hash.
