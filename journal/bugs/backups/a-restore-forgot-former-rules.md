# A restore forgot what a former rule had erased

An independent test of the operator's tools found it.

**How it showed.** A query as of a mark was rightly refused, since a rule had erased its rows. The rule was lengthened, and the office
restored. The query then answered without the rows.

**Cause.** The list of former rules is in a store's `retention` file, which a backup lacked.

**Fix.** A backup has such a file, with every rule that has been in force and none in force now. So a restored office still waits for its
retention to be confirmed. A backup of 0.2.0 gets the file at the first run of this release; one that is restored before that still forgets.

At first it also kept the node's own unconfirmed setting, by which a resent file was then thinned. A test of the fix found that.

**Cost.** None.

**Test.** `BackupTest.ARestoredStoreKnowsWhatAFormerRuleErased*`.
