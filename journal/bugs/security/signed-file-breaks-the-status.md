# One signed file made the office's status unreadable

**Found by** an independent check that signed odd manifests with a plant's key. An infinite `budget.burst`, or text that is not UTF-8, made `/status` no JSON.

**Cause.** Those fields went from the file to the status unchecked.

**Fix.** A file with such a number is corrupt. Bytes that are not UTF-8 are dropped from its texts, and the file is used, since a real plant may quote a path in another encoding.

**Cost.** None.

**Test.** `LinkAlarms.ASignedFileBringsNothingThatJsonCannotHold`.
