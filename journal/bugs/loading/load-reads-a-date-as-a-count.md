# `weir load` read a date of ten digits as seconds since 1970

**Found by** an independent test of the loader.

**Symptom.** `1403241000`, for 10:00 on 14 March 2024, was stored in June 2014, with no question.

**Cause.** Any number that gave a year from 2001 to 2039 was taken for a count.

**Fix.** The load stops if every time of the file also reads as a date in one spelling without separators (`load/digit_dates.h`). Those of 14 and 17 digits count too, since a spreadsheet drops their leading zero.

**Cost.** A file of true counts needs `--precision` if all of them happen to read as dates. One count in fifty does, and no run of more than 40 minutes at an ordinary pace.

**Tests.** The cases named `counts` in `tests/test_load_cases.py`.
