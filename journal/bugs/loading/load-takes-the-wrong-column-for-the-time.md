# `weir load` took the wrong column for the time

Found by an independent test of the clients. In `timestamp,kwh,received` the samples were stored at `received`. In `amps
Time,amps,tap Time,tap` the taps were stored at the amps' times.

**Cause.** Dates won over counts whatever the columns were called, and a second column of times was noticed only if it
had 90% as many as the first.

**Fix.** Any other column of times is a rival, however few it has, if its name speaks of time or its counts lie within a
month of the rows' times. A rival stops the load, unless both columns give the same times or an option says what it is
for.

**Cost.** Such files need `--time-column`.

**Test.** `tests/test_load_cases.py`, the cases named `time column`.
