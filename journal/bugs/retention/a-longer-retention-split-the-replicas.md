# A longer retention split the replicas

**Found by** an independent test of the operator's tools. A retention erased rows while one node was off, or after its backup, and was then lengthened.

**Symptom.** Once the node was back, counts went up and down with the replica that answered. If a rule had erased a correction and the overall length the first value, that value showed for good.

**Cause.** Replicas answer alike because each hides what has expired by the setting in force. After a lengthening nothing hid those rows, so each replica showed whatever it had not erased.

**Fix.** Each replica reports how far its retention has come. The one that ends a setting, or finds that a waiting change has suspended it, writes the furthest of those reports into the record. All
replicas then hide those rows for good, and erase whole files that far.

Only reports from under the same record count. A replica that catches up alone under an outdated one has hidden rows that never expired, and must not make its peers erase them.

**What failed.** An independent test of the fix lost rows in two ways. Nothing had been expiring, since 0.2.0 had a change waiting or the three settings differed, but the record did not say so. The next lengthening then noted all that the old
length reached by that time. A record of 0.2.0 now counts as suspended until it is followed, and so does one on whose setting the replicas do not agree. The same test showed that a doubted stretch
revived corrected values once a rule was lifted. It now goes by these notes too.

**Rejected.** Taking the peers' floor and thinned files would show the rows until the copying was done. It would also spread what a cut-off replica had erased.

**Left.** Replicas that came to differ in this way under 0.2.0 have no such note. Empty the one that has more rows.
The reports and the suspension have since given way to [one rule](a-lone-replica-reported-rows-as-expired.md).

**Cost.** Lengthening no longer rescues rows that have expired and are still on disk. Each query matches the former rules against its series, for as long as those files are kept.

**Tests.** `ExpiredRows.StayGone*`, `ExpiredRows.AreNotThose*`, `AnUpgradeErasesNothingThatAWaitingChangeHadKept`, `RowsThatWereKeptWhileTheSettingsDifferedOutlastALongerOne`.
