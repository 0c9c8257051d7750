# A condition on the time hid the delete of a range

**Found by** an independent test of the fix for deletes of expired samples. A follower with `month(time) = 10` kept samples that the plant had deleted.

**Cause.** One row stands for the whole range, and the condition saw only the time of its start.

**Fix.** The follower passes its condition through `weir_may_hold`. For such a row, each test of the time goes in the condition's favour, under `NOT` too. Tests of names hold as before, and plain bounds still cut the range.

**On the way.** Asking whether the condition is not false for a NULL time would have needed no new function. But `CASE` and `coalesce` turn NULL into false.

**Cost.** A follower may hear of a range that holds none of its samples. Against a node of 0.4.0, which has no such rows, it sends the plain condition.

**Test.** `test_a_delete_of_expired_samples_comes_as_a_range`.
