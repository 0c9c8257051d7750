# An expired history came back

**Found by** an independent test of the operator's tools. The rows from before a lineage break had expired at the office, and the gateway, which keeps them longer, was restarted. The office stored them again in its pool, raised `spans_left_out`, and backed them up.

**Cause.** A replica recognized a span of an ended history by comparing that history's head with its own files. Those were gone.

**Fix.** A break records the hash at which the old history ended. A head that has this boundary has all that has expired before it.

**Test.** `ExpiredHistory.DoesNotReturnToThePool`.
