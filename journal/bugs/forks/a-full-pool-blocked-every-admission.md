# A full pool blocked every admission

- **Found by:** An independent test of the core.
- **Showed as:** One replica's disk was nearly full, and `admit` said for good that the replicas had not settled. So it did when late files had filled all three pools, each with other spans.
- **Cause:** An admission waited for all open replicas to list the same runs. A full pool copies nothing, so it never came to.
- **Fix:** A replica whose pool is full has no say. If all are full, the runs of any one are admitted, which makes room for the rest.
- **Cost:** Such a run may be on one replica only until its peers have fetched it, and queries wait for that.
- **Test:** `admission_room_test.cc`.
