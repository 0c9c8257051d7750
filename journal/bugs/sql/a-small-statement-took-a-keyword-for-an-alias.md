# A small statement took a keyword for an alias

**Found by** an independent comparison of the two paths, before any release had them. With a column `AS "all"`, `ORDER BY ALL` sorted by all columns in a worker, and by that one in the node.

**Cause.** The node looked every bare word up among the aliases. A worker's admission does not catch that, since both readings have the same columns.

**Fix.** A word that means something by itself, such as `ALL`, `NULL` or `current_date`, is left to a worker. The same comparison showed that `arg_max(value, time)` broke a tie within a microsecond by nanoseconds. It now takes the first, as a worker does.

**Tests.** `WhatItMightGetWrongIsLeftToAWorker`, and `test_of_the_newest_samples_in_one_microsecond_both_ways_take_the_same`.
