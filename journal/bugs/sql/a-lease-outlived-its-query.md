# A lease outlived its query

**Found by** the history checker: after a storm, a replaced file stayed on disk for minutes.

**Cause.** A replica keeps a worker's pinned snapshots while that worker has any connection to it. After a failed call, the worker did not release its lease there, but stayed connected. The snapshot then kept its files until the statement's time limit.

**Fix.** A lease names one idle connection, its tether. After a failure the worker takes a new one, and the old one closes with the last query that uses it.

**Cost.** For ten seconds after a failure, each query opens a connection more to that node.

**Left.** The checker still spares replaced files when it plants rot, since a running query may rightly keep one.

**Test.** `RemoteSnapshotTest.APinThatCannotBeReleasedEndsThoughItsWorkerLives`.
