# `Bad` with a code counted as good

**Found by** an independent test of an earlier fix. A trend counted samples whose quality was `Bad (0x00000018)`.

**Cause.** The code was judged as one of OPC UA, and the word was then not read.

**Fix.** Either marks a sample as bad.

**Test.** `test_a_trend_leaves_out_what_is_marked_bad`.
