# Marks missed erasures that had no record

**Found by** reading the code, and by an independent test of the operator's tools.

**Symptom.** A query as of a mark gave fewer rows and no refusal, in two cases. Release 0.1.0 had erased a forecast. Or the list of former rules was lost, as in a backup whose `retention` file was damaged, which `weir verify-backup` passed.

**Cause.** The guard knew an erased series only from the rules on record, and its times only from notes that 0.1.0 did not write.

**Fix.** A thinned file whose name no known rule explains is asked which series it has lost. A series of which 0.1.0 erased rows gets an untimed entry among those notes, which merges and the ledger carry on.
Under a mark that may be of 0.1.0, it is refused at all times: a store that erased a forecast looks just like one that had none. Verifying now reads the `retention` file, and the next backup writes a damaged one again.

**Left.** If 0.2.0 has rewritten those files or that ledger, nothing shows any more that 0.1.0 had erased from them.

**Cost.** Where 0.1.0 had expired whole files, its marks are refused for every series of that time.

**Tests.** `test_a_first_release_mark_is_refused_for_an_erased_forecast`, `MarksTest.WhatARuleErasedIsMissedThoughItsRecordIsLost`, `BackupTest.ADamagedListOfFormerRules*`.
