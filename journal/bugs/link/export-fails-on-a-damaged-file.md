# `weir export` failed for good on a damaged file

**Found by** an independent test of the operator's tools. Both peers had the file, but the node raised no alarm and repaired nothing, and the error spoke only of the transfer.

**Cause.** The export, unlike the sender, did not tell the store of a span that it could not read.

**Fix.** It does, so the file is checked and fetched from a peer. The command's error says what to look for.

**Cost.** None.

**Test.** `test_an_export_that_meets_a_damaged_file_has_it_repaired`.
