# `weir load` merged blocks that only a comment told apart

Found by an independent test of the clients. Rows under `# Meter A` and `# Meter B` became one series, and so did two
retention policies of an InfluxDB 1 export. `--skip-bad-rows` passed over a second header with swapped columns, and over
other units.

**Cause.** A new title counted only if the header came again, a header was known only by its time column's name, and
comments in line protocol were never read.

**Fix.** `load/second_tables.h` also stops at a new comment if the first rows had one of their own or a title begins
with the same word, at a header with no name for its times, and at other units. Line protocol stops where its `#
CONTEXT` comments change.

A second test found that a first block with no title still hid the second's `# Meter B`. A comment that begins with a word for a sensor now stops the load too.
Stopping at any comment above a repeated header was tried, and refused joined exports with a plain remark, which the manual allows. `# South` has the shape of such a remark, and still passes.

**Cost.** A remark in mid-file must be removed if another stands right below the header.

**Test.** `tests/test_load_cases.py`, the cases named `second table`.
