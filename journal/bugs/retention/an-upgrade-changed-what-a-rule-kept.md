# An upgrade changed what a rule kept

**Found by** an independent test of the upgrade. Under 0.4.0, `[ÅÄ]*=10y` also kept `Örebro`. After the upgrade that series went by the short default, and its rows were erased with no confirmation.

**Cause.** The new matcher no longer tries bytes, and the vote on a retention compares only its text.

**Fix.** A rule keeps the meaning of 0.4.0 until the upgrade is finished and the retention is confirmed again.

**On the way.** At first a series kept whatever either meaning keeps, which [gave wrong answers](a-stored-pattern-changed-its-meaning.md).

**Test.** `RetentionSetting.ARuleOfRelease040KeepsAndErasesJustWhatItDidThere`.
