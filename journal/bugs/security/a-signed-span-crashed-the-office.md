# A signed span with a repeated name crashed the office

**Found by** an independent check that signed malformed spans with a plant's key.

**Symptom.** A span registered a new id under a name that the chain had. Every query of that chain then aborted the node that ran it, also after a restart, and so stopped other chains too.
A span whose source was not UTF-8 made `/status` no JSON.

**Cause.** The catalog gave the old id for the old name, and so had fewer names than the snapshot counted. The refusal of the other span was quoted raw in an alarm.

**Fix.** A span that repeats a name, its own or its lineage's, is refused as corrupt, or dropped if it was held. The alarm leaves out bytes that are not UTF-8.

**Tests.** `NamesTest.ASpanThatGivesANewSeriesAnOldNameIsNeverApplied` and `Installer.ARefusedSpanBringsNothingThatJsonCannotHold`.
