# `weir load` merged across two files what it stopped at in one

**Found by** an independent test of the clients.

**Symptom.** Two exports of one name, under `Meter: A` and `Meter: B` and for different months, became one series. So did a file in kWh and one in MWh.
The means of one retention policy overwrote the raw samples of another.

**Cause.** Titles, units and `# CONTEXT` comments were compared only within a file.

**Fix.** Each file's survey gives its headings (`load/headings.h`), and files that fill one series must agree in them. Dates and counts are left out of a title, since they differ in every monthly export.
At first that meant every number but one after a word such as Meter, and a second independent test merged `FT-101` with `FT-102`, `OBIS 1.8.0` with `2.8.0`, and `A+` with `A-`. Now only what reads as a date,
or stands beside a word such as `rows`, is left out. A third test merged `Pump 1 readings` with `Pump 2 readings`. So a number that follows a name stays, and a year, or a date with a short one, counts only if it is near the file's own times.

**Cost.** Files whose titles differ in other words, such as who exported them, must be loaded one by one.

**Tests.** The cases named `files` in `tests/test_load_cases.py`.
