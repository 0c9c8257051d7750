# A code without digits was taken for a word

**Found by** an independent test of an earlier fix. Under a draft from a file with only `FFFF`, a later `0042` became a number.

**Cause.** One text without a digit counted as a word that stands in for readings, such as `Bad`.

**Fix.** Whole bytes in hexadecimal count as a code.

**Test.** `Draft.KnowsACodeWithoutDigits`.
