# A retention named no source

**Found by** an independent test of the operator's tools. It is open.

**Symptom.** `weir init` and `weir check` accept `sources.NAME.retention` with a mistyped name, and the office raises no alarm. The source that was meant follows `office.retention`, which may be shorter.

**Cause, by reading.** A section without keys tunes a source that a command enrols, so `OfficeOptions::from` accepts any name. The office looks those options up by each enrolled source, and never looks at the rest.

**A fix would** compare the names in the settings with the directory once the office runs, raise an alarm for each that no source has, and hold back a shorter retention meanwhile.
The settings cannot be refused by themselves, since the source may be enrolled later.

**Test.** `KnownBug.NoAlarmNamesARetentionForASourceThatDoesNotExist` is expected to fail.
