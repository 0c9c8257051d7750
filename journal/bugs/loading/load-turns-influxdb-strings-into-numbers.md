# `weir load` turned strings of an InfluxDB 1 export into numbers

**Found by** an independent test of the clients, with a real InfluxDB.

**Symptom.** The serial number `0042` was stored as 42, and the firmware `2.10` as 2.1. A series of the string `null` was left out.

**Cause.** The export has no types, and its cells were read by the rules for spreadsheets.

**Fix.** There, only an empty cell is no value, and a number that InfluxDB would spell otherwise stops the load. Taking it for a string was not chosen, since a spreadsheet may have saved the export again.
A second independent test added `12E3`, `TRUE` and a SIM card's number of 20 digits. A string such as `42` is, byte for byte, a number, and needs `--text-column`.

**Tests.** The cases "influx 1: the string ..." and "influx 1: a string that reads as no value" in `tests/test_load_cases.py`.
