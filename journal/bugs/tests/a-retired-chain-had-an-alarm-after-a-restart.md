# A retired chain had an alarm after a restart (no bug)

**Found by:** The project's test of retiring a source, once, with no record of the alarm.

**What was tried:** An office of six was killed and started again node by node. With no pause between the starts, 27 restarts on a busy machine showed no alarm. With 3 s or more between them, and the chain's replicas last, the status at once showed `retired` with `replica_gated`, and that ended within 0.4 s.

**Likely cause:** The first replica had really waited for seconds for the last. The alarm was true, and the state `retired` does not wait for the gates. The test meets this only if its starts take that long.
