# A delete hid half of a request

**Found by** an independent test of the plant.

**Symptom.** A request with one line for a known series and one for a new series, saved while `weir delete` was counting, showed only the
second line for good.

**Cause.** The delete listed its series from a snapshot, and its entry came later.

**Fix.** The entry also carries the pattern, and the number of series that the snapshot had. Each node adds the later series that match
when it applies the entry. Spans and diode files are unchanged. Making the entry conditional on the number of series would never have
succeeded beside a collector that keeps adding some.

**Cost.** A new kind of log entry, 7. The count of samples is still the snapshot's; the audit event says how many series came meanwhile.

**Test.** `ADeletionCoversTheSeriesThatCameAfterItWasPlanned` in `state_machine_test.cc`.
