# An upgrade changed what a rule kept

**Found by** an independent test of the upgrade. Under 0.4.0, `[ÅÄ]*=10y` also kept `Örebro`. After the upgrade that series went by the short default, and its rows were erased with no confirmation.

**Cause.** The new matcher no longer tries bytes, and the vote on a retention compares only its text.

**Fix.** A series keeps whatever either meaning keeps, rows and rollups alike.

**On the way.** Letting the setting wait for a new confirmation, as after 0.2.0, would not do. The floors that are already in the log hide rows by the new meaning at once, while a peer of 0.4.0 still goes by the old.

**Cost.** A series that only the bytes of a longer rule match stays for that long, at new sites too. Each name is matched twice.

**Test.** `RetentionSetting.NoSeriesGoesSoonerThanUnderThePatternsOfRelease040`.
