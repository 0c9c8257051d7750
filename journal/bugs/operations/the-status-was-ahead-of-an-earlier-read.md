# The status was ahead of an earlier read

**Found by** a review of [reads at an earlier point](../office/reads-stop-while-one-replica-is-down-and-one-behind.md).

**Symptom.** One replica is stuck behind, and a second dies or is cut off from the third. For some seconds `applied` went on rising, past what queries got. After a death it then fell to the stuck replica's position,
far behind them, as did `complete_through`. After a cut, and for a while after the stuck replica had caught up, the chain was `repairing` with no gap.

**Cause.** The status took the figures of one replica, chosen by their positions and lags. But such a read ends at the last point that two replicas had agreed on, which is nobody's position.

**Fix.** Each replica reports that point. `applied` is now what all open replicas have, or the furthest such point if that is more. So it is never ahead, even before anybody knows of the death.
While reads are held, the lag and `complete_through` are those of the last read, and the rows beyond it are shown as a gap.

Showing the stuck replica's own gap failed. On a full disk it holds live spans in memory, so that gap can lie wholly before `applied`.

**Cost.** `applied` goes by the oldest of three reports, not the newest. Beside a replica that has a gap, the others try a read twice a second and report to all nodes as often as it does, to keep it under a second old. Reports have one more field.

**Tests.** `earlier_read_status_test.cc`.
