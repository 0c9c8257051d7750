# A delete's start in seconds hid all earlier history

**Found by** an independent test of the plant.

**Symptom.** `--from 1714521600`, `20240501` or `24-05-01T00:00:00Z` was read as 1970 or the year 24.

**Cause.** Any number was nanoseconds, and the date parser takes a year of any length.

**Fix.** A start from 10^7 up to 10^16 is refused, by the rule that SQL has. Every RFC 3339 time needs a year of four digits. The end is
not checked in the same way, since that mistake there only makes the range empty or backward.

**Cost.** A delete that does begin in the first 115 days of 1970 must give its start in RFC 3339.

**Test.** `test_a_delete_refuses_a_start_that_was_meant_as_a_later_one`.
