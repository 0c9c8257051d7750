# The webhook heard the end of a plant's alarms when replicas restarted

**Found by:** An independent test of the clients. With a link dead, a rolling restart of the chain's replicas posted `resolved` for `silent` and for the plant's `series_limit`. Both still held.

**Cause:** A chain counted as in sight once half of its replicas reported. But a replica learns those alarms from the plant's files, and one that has restarted knows none.

**Fix:** Sight is judged for each alarm. One that comes by the link is in sight only if the chain's status has news of the plant.
A second test found that `plant_no_quorum` takes a restarted replica 10 s to raise. It now stays open for as long as the plant says that it has none.

**Test:** `test_the_webhook_hears_no_end_from_replicas_that_have_not_heard_the_plant`.
