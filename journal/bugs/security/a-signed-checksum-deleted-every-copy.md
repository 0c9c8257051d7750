# One signed checksum made every replica delete an old file

**Found by** an independent check that signed odd manifests with a plant's key.

**Symptom.** A manifest named a wrong checksum for a file of any age. All three replicas removed it at once, and the plant no longer had the range.

**Cause.** A replica took the plant's word over its own file, and removed that so as not to serve it after a restart.

**Fix.** The word counts only for the newest eight seals; a plant names four, and still repeats them. And the file is set aside under another name, not removed.

**Cost.** A file that is set aside stays until someone removes it. A replica does not check a seal whose manifest is over eight seals late.

**Test.** `StoreTest.APlantsWordDestroysNoFileAndCountsOnlyForTheNewest`.
