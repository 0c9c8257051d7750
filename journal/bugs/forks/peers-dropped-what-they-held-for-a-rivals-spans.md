# Peers dropped what they held for a rival's spans

**Found by** a developer, in a simulated office. One replica of a halted chain was emptied, and the plant was restored to a point inside the gap. The two replicas that remembered the old history deleted what they held behind the gap.

**Cause.** The emptied replica applied the restored plant's first spans before it learnt of the fork, and its peers fetched them. Their stores then contradicted the history that they had heard.
That is how a replica [finds that it has strayed](old-gap-showed-the-rivals-own-spans.md), so they dropped what they had held since they started. The emptied one keeps its copy, and they fetch that again only if they have more to fetch.

**Not fixed.** The same signs call for the drop when the replica really has strayed. Refusing a peer's spans that contradict what was heard would keep such a replica from ever being put right. No fix was built.

**Test.** `ForgottenHistory.KnownBugPeersDropWhatTheyHoldIfAnEmptiedReplicaAppliesARivalsSpans`.
