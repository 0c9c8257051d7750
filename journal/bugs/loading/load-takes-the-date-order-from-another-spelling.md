# `weir load` took the order of `3/11/2024` from `13.03.2024`

**Found by** an independent test of the clients.

**Symptom.** In a log whose locale had changed, rows of March were stored in November and December.

**Cause.** One date that could only have its day first settled the order for the whole file.

**Fix.** It settles it only for dates with the same mark between their parts. A second independent test mixed British and American slashes, so leading zeros and the kind of clock must now agree too.

**Test.** The cases named `date order` in `tests/test_load_cases.py`.
