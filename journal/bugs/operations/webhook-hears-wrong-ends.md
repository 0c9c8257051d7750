# The webhook missed an alarm's end, or heard a false one

**Found by** an independent test of the clients and connectors.

**Symptom.** An alarm that a restart mended stayed firing at the receiver for good. A node that lost sight of a chain's replicas posted `resolved` for alarms that went on.

**Cause.** The node took any alarm that it no longer listed for ended, and knew only those of its own run.

**Fix.** It keeps what the webhook was told in a file. An alarm ends only once its subject has been in sight for 30 s without it, or at once if it was in sight all along.
A review of the test found that it waited for that file, since the notice could go out before it was written. A notice now waits for the file, but for no more than a second, so that a hung disk still raises its alarm.

**Cost.** After a restart or a partition, `resolved` comes 30 s late. A node that loses its data folder posts none.

**Tests.** `alarm_watch_test.cc`, and the two tests of an end in `tests/test_monitoring.py`.
