# A mark showed rows that had been hidden

**Found by** a test of marks at the store. A mark was taken while a rule hid rows that were still on disk. After a restart, or once the rule was
lifted, it gave more rows, with no refusal.

**Cause.** The guard knows only what this copy has erased, and it had erased nothing.

**Fix.** A mark that saw retention at work is refused by a copy that has erased nothing. Where something is erased, the guard already reaches
26 hours past it, which covers the rows that were waiting to be thinned.

**Cost.** An office's mark is refused at a plant that has expired nothing, once the office has. Rows that a rule hid for over 26 hours
without thinning them, as on a full disk, or while only other series had been erased, can still come back.

**Test.** `MarksTest.RowsThatWereHiddenAtTheMarkDoNotComeBack`.
