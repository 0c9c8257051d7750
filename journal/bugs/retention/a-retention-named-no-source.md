# A retention named no source

**Found by** an independent test of the operator's tools.

**Symptom.** `weir init` and `weir check` accept `sources.NAME.retention` with a mistyped name, and the office raised no alarm. The source that was meant followed `office.retention`, and so could lose its rows early.

**Cause.** A section without keys tunes a source that a command enrols, so any name is accepted. The office looked those options up by each enrolled source, and never looked at the rest.

**Fix.** The settings cannot be refused, since the source may be enrolled later. So each node compares them with its directory, and raises `retention_without_source` for each such name. An alarm alone would
not save the rows. Any chain may be the one that was meant, so the node also lets nothing expire in a chain that the stray retention might keep for longer, and confirms no change to it. Expiry takes two replicas,
so a typo on one node of three holds nothing back, just as its setting would have been outvoted.

Giving those chains the stray retention instead would have put it in force, and each would have needed a confirmation after an ordinary enrolment.

**Cost.** A longer retention that is set before its source is enrolled stops the expiry of the other chains until then.

**Tests.** `Retention.OneForANameThatNoSourceHasErasesNothingUntilThatIsEnrolled`, and `test_a_retention_for_a_mistyped_source_erases_nothing`.
