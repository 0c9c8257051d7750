# A chain stayed unreadable after a pending ruling

**Found by:** An independent storm, once. It is open, and a script that aims at it does not show it, so it has no test.

**Symptom:** A chain had two lineage breaks. A third `new-lineage` succeeded while one replica's disk was full, but the break did not finish. The second replica was then restarted, and the third emptied.
Both stayed `gated` at the first one's position, with no alarm, for the 160 s that the run went on after all faults had ended. The first said that a new lineage was being started.

**Cause, by reading and unproved:** While a break is pending, `Replica::store_changed` does not look at the ends of old histories, so the gates do not open. And finishing the break needs two open replicas.
