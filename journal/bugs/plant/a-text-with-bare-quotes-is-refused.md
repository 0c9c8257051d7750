# A text with bare quotes was refused

**Found by** an independent test of the clients and connectors.

**Symptom.** InfluxDB's `DataFrameClient` sends `text="relay "K1" tripped"` without escapes. InfluxDB 1 stores it, and a plant refused the line.

**Cause.** The first quote closed the string.

**Fix.** A pair of quotes with no space or comma between them is part of the text, on one physical line. A quote after `=` is never taken so, since it may begin the next field: two faults must not make one text of two fields.

**Tests.** `Write.BareQuotesAroundAWordArePartOfTheText` and `Write.BareQuotesNeverJoinTwoFields`.
