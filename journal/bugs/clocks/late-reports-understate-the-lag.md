# Reports that arrive late understate the lag

**Open.** No fix has been tried.

**Found by** an independent test of the lag in `/status`.

**Symptom.** One replica's reports reached another node 2 s late, and the diode stopped while the plant went on saving. That node's `/status` understated the lag by more than the 1 s that the basis `clocks` allows.

**Cause.** `Roster::record` counts a report's age from its arrival, so its time on the way is left out. `merge` in `src/office/status/overview.cc` then takes the least lag among the replicas, which is the late report's.

**Test.** `Overview.KnownBugReportsThatArriveLateUnderstateTheLag` is expected to fail. It delays all messages between the nodes by 2 s. After 5 s without a file, the status shows a lag of 3 s.
