# `weir load` failed on every InfluxDB 2 export of two rows or more

Found by an independent test of the clients. The load printed its preview, then `line 6: ` with no cause, and saved
nothing.

**Cause.** The preview stops the reader after two lines by returning a status, and the reader turned every status into a
fault of the line. No test ran the program on such a file.

**Fix.** The reader passes on its visitor's status unchanged, which also keeps the uploader's errors free of a line
number.

**Cost.** None.

**Test.** `tests/test_load_cases.py`, the cases named `influx 2`.
