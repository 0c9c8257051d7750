# InfluxDB's exports had fields turned into tags

Found by an independent test of the clients. A field called `signal` or `device` became a tag, `name,time,hz` lost its
measurement, and a regrouped pivot had all its strings made tags. Spaces at the ends of tags and strings were lost, and
so was a tag called `table`.

**Cause.** Tags were guessed by name though the export lists them, and guessed by type where it does not. Every cell was
trimmed.

**Fix.** No tag is guessed in an export of version 1. A regrouped pivot with strings stops the load. Both exports keep
their spaces, unless their header shows that someone has padded them.

**Cost.** Loading such an export again fills other series than 0.2.0 did.

**Test.** `tests/test_load_cases.py`, the cases named `influx 1` and `influx 2`.
