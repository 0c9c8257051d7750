# Codes became numbers

**Found by** an independent test of the fix for drafts. A layout was drafted from a file with the status `00A2`. Under it, a later file's `00E2` was stored as 0.

**Cause.** [That fix](a-draft-stored-readings-as-text.md) made a draft forget that a series had held texts. And with or without a layout, `00E2` was taken for a number with an exponent.

**Fix.** A draft says `was-text` of such a series, and a number there stops the load. A series with one word only, such as `No Data`, stays `auto`.
A cell of digits around an `E` stops the load wherever the user has given no type.

**Not changed.** With no layout, `0042` is the number 42. Meters pad their registers in just that way, and nothing in such a file tells them from codes.

**Tests.** `Draft.AsksBeforeItMakesNumbersOfWhatWereCodes`, `SecondReading.ACodeIsNotTakenForANumberWithAnExponent`.
