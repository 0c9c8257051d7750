# A retention typo erased without confirmation after an upgrade or restore

**Found by** reading the code, when [the confirmation](../../erasing.md) was added.

**Symptom.** A store with no record of its retention took a setting within a seventh of the old one for the old one.

**Cause.** The old setting was inferred from the ages of the files, which cannot show it more exactly.

**Fix.** Nothing is inferred. A store with rows and no record erases nothing until a peer's record comes, or an operator confirms.

**Cost.** After an upgrade from 0.1.0, every retention must be confirmed once, also one that was at work. Until then, a query that reaches rows which a rule had hidden
and not yet erased is [refused](expired-rows-come-back.md).

**Test.** `ATypoCloseToTheOldSettingErasesNothingUntilItIsConfirmed`. It replaces `AnUpgradeKeepsTheRetentionThatTheFilesShow`, which asserted the inference.
